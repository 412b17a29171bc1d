"""Applies the orders that add and remove referees to the connections of a node's process."""

import asyncio
import logging
import ssl
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NoReturn

from roundledger.network.certificates import decode_peer_certificates
from roundledger.network.peer_handshake import PeerIdentity
from roundledger.network.peer_server import PeerServer
from roundledger.network.peer_transport import PeerTransport
from roundledger.protocol.orders import AddReferee, RemoveReferee
from roundledger.protocol.rpc import NodeRole
from roundledger.server.node import Node

POLL_INTERVAL_SECONDS = 0.2

logger = logging.getLogger(__name__)


@dataclass
class Membership:
    node: Node
    node_urls: dict[str, str]
    identity: PeerIdentity
    transport: PeerTransport
    server: PeerServer
    tls_contexts: Sequence[ssl.SSLContext | None]

    async def run(self) -> NoReturn:
        applied_count = 0
        while True:
            for order in self.node.state.orders[applied_count:]:
                applied_count += 1
                match order.body.action:
                    case AddReferee() as action:
                        self._add_referee(action)
                    case RemoveReferee(index):
                        self._remove_referee(NodeRole.REFEREE.format_name(index))
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    def _add_referee(self, action: AddReferee) -> None:
        """The node's own files take precedence: they change when a referee moves or a key leaks."""
        name = NodeRole.REFEREE.format_name(action.referee_index)
        if name not in self.identity.peer_keys:
            certificate = decode_peer_certificates(action.certificate_pem.encode())[name]
            self.identity.peer_keys[name] = certificate.public_key
            for context in filter(None, self.tls_contexts):
                context.load_verify_locations(cadata=action.certificate_pem)
        if name not in self.node_urls:
            self.node_urls[name] = action.url
            self.transport.add_peer(name, action.peer_address)
            logger.info("the owner has added %s at %s", name, action.url)

    def _remove_referee(self, name: str) -> None:
        self.node_urls.pop(name, None)
        self.identity.peer_keys.pop(name, None)
        self.transport.remove_peer(name)
        self.server.disconnect_peer(name)
        logger.info("the owner has removed %s", name)
