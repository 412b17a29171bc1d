"""Applies the orders that add and remove nodes to the connections of a node's process."""

import logging
import ssl
from collections.abc import Sequence

from roundledger.ledger.state import LedgerState
from roundledger.network.certificates import decode_peer_certificates
from roundledger.network.peer_handshake import PeerIdentity
from roundledger.network.peer_server import PeerServer
from roundledger.network.peer_transport import PeerTransport
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.node_set import NodeSet
from roundledger.protocol.nodes import NodeRecord
from roundledger.protocol.orders import AddReferee, Order, RemoveReferee
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import PublicKey, Signed
from roundledger.server.constants import Constants
from roundledger.server.referee_orders import (
    describe_referee,
    verify_key_generation,
    verify_node_record,
)

logger = logging.getLogger(__name__)


def omit_referees(peer_keys: dict[str, PublicKey]) -> dict[str, PublicKey]:
    """Return the callers that a node accepts before it knows which referees are removed."""
    referee_names = NodeRole.REFEREE.select_names(peer_keys)
    return {name: key for name, key in peer_keys.items() if name not in referee_names}


class Membership:
    def __init__(
        self,
        node_urls: dict[str, str],
        identity: PeerIdentity,
        caller_keys: dict[str, PublicKey],
        transport: PeerTransport,
        server: PeerServer,
        tls_contexts: Sequence[ssl.SSLContext | None],
    ) -> None:
        """`identity` is that of `transport`, and `caller_keys` are the peers of `server`."""
        self._node_urls = node_urls
        self._peer_keys = identity.peer_keys
        # `amend keys` works offline, so it also lists nodes whose order never applied.
        pending_names = [name for name in self._peer_keys if name not in node_urls]
        self._pending_keys = {name: self._peer_keys.pop(name) for name in pending_names}
        for name in pending_names:
            caller_keys.pop(name, None)
        self._caller_keys = caller_keys
        self._transport = transport
        self._server = server
        self._tls_contexts = tls_contexts
        self._key_generation = identity.key_generation
        # For the tables that only this object changes.
        self.constants = Constants()
        self.constants.add_values(pending_keys=self._pending_keys)
        self._applied_count = 0
        self._seen_names: set[str] = set()
        self._removed_names: set[str] = set()

    def admit_referees(self, state: LedgerState) -> None:
        """`state` must be current, or it may lack a removal."""
        self.apply_orders(state)
        if len(self._caller_keys) != len(self._peer_keys):
            with self.constants.permit_changes():
                self._caller_keys.update(self._peer_keys)

    def apply_orders(self, state: LedgerState) -> None:
        for order in state.orders[self._applied_count :]:
            self._applied_count += 1
            with self.constants.permit_changes():
                self._apply_order(order)

    def apply_nodes(self, nodes: NodeSet) -> None:
        """Replicas and aggregators are admitted at once, because the ledger may depend on them."""
        with self.constants.permit_changes():
            for name in sorted(nodes.removed_names - self._removed_names):
                self._remove_node(name)
            for name, node in nodes.added.items():
                if name not in self._seen_names and name not in self._removed_names:
                    self._seen_names.add(name)
                    if self._add_node(node):
                        self._caller_keys[name] = self._peer_keys[name]

    def _apply_order(self, order: Signed[Order]) -> None:
        match order.body.action:
            case AddReferee() as action:
                self._add_node(describe_referee(action))
            case RemoveReferee(index):
                self._remove_node(NodeRole.REFEREE.format_name(index))

    def _add_node(self, node: NodeRecord) -> bool:
        """The node's own files take precedence: they change when a node moves or a key leaks."""
        name = node.id.name
        try:
            if name in self._removed_names:
                raise ConfigurationError(f"{name} is removed for good")
            verify_node_record(node)
            if name in self._pending_keys:
                self._peer_keys[name] = self._pending_keys[name]
            elif name not in self._peer_keys:
                # Files from a restored run directory lack the key that has replaced the order's.
                verify_key_generation(node, self._key_generation)
                for context in filter(None, self._tls_contexts):
                    context.load_verify_locations(cadata=node.certificate_pem)
                certificate = decode_peer_certificates(node.certificate_pem.encode())[name]
                self._peer_keys[name] = certificate.public_key
            self._transport.add_peer(name, node.peer_address)
            if name not in self._node_urls:
                self._node_urls[name] = node.url
                logger.info("the owner has added %s at %s", name, node.url)
        except (ConfigurationError, ssl.SSLError) as error:
            logger.warning("ignoring the order that adds %s: %s", name, error)
            return False
        return True

    def _remove_node(self, name: str) -> None:
        self._removed_names.add(name)
        self._node_urls.pop(name, None)
        self._peer_keys.pop(name, None)
        self._caller_keys.pop(name, None)
        self._transport.remove_peer(name)
        self._server.disconnect_peer(name)
        logger.info("the owner has removed %s", name)
