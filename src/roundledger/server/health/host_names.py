"""Tells a node's machine from a proxy in front of it, without publishing a private address."""

from contextlib import suppress

from roundledger.network.certificates import decode_server_host
from roundledger.network.tls import parse_address
from roundledger.protocol.api.health import MATCH_HOST, HostMatch, HostRequest
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.signatures import verify_signature
from roundledger.server.config import SERVER_IDENTITY_FILE, NodeConfig, NodeDirectory
from roundledger.server.node import Node
from roundledger.storage.local_files import MAX_RECORD_FILE_BYTES, read_file


def bind_host_match(node: Node, directory: NodeDirectory, config: NodeConfig) -> None:
    hosts = set[str]()
    with suppress(RoundledgerError):
        hosts.update(parse_address(address)[0] for address in config.addresses.peers.values())
    with suppress(RoundledgerError, ValueError):  # `[tls]` can name other files.
        identity = read_file(directory.path / SERVER_IDENTITY_FILE, MAX_RECORD_FILE_BYTES)
        hosts.add(decode_server_host(identity))

    async def match_host(request: HostRequest) -> HostMatch:
        query = verify_signature(node.state.run_id, request.query, node.state.manifest.owner_key)
        return HostMatch(node.service.get_position(), query.host in hosts)

    node.service.bind(MATCH_HOST, match_host)
