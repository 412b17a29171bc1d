"""HTTP for clients, authenticated frames between nodes, and TLS for both.

The servers serve a `protocol.rpc.Service`, and the transports implement its `Transport`.

    HTTP server  http_server, http_connections, http_stream, http_objects, request_bodies, openapi
    HTTP client  http_transport, http_client, bandwidth
    Both         http_mapping, sockets, resolver
    Nodes        peer_server, peer_transport, peer_connection, peer_bulk, peer_handshake
    TLS          tls, tls_stream, certificates
    Limits       settings, listener, connection_permits, body_items, fair_share, scheduler
"""
