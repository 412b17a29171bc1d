"""Validates the orders that add nodes, beyond what the transition checks."""

from collections.abc import Iterable
from contextlib import suppress

from roundledger.ledger.state import LedgerState
from roundledger.network.certificates import decode_peer_certificates
from roundledger.network.tls import normalize_url, parse_address
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.nodes import AddNode, NodeId, NodeRecord, parse_node_name
from roundledger.protocol.orders import Action, AddReferee, RemoveReferee
from roundledger.protocol.rpc import NodeRole


def describe_referee(action: AddReferee) -> NodeRecord:
    return NodeRecord(
        certificate_pem=action.certificate_pem,
        id=NodeId(index=action.referee_index, role=NodeRole.REFEREE),
        peer_address=action.peer_address,
        url=action.url,
    )


def find_added_node(action: Action) -> NodeRecord | None:
    if isinstance(action, AddReferee):
        return describe_referee(action)
    return action.node if isinstance(action, AddNode) else None


def verify_node_record(node: NodeRecord) -> None:
    """Raise `ConfigurationError` if nodes or clients cannot parse a field of `node`."""
    name = node.id.name
    normalize_url(node.url)
    parse_address(node.peer_address)
    try:
        names = list(decode_peer_certificates(node.certificate_pem.encode("ascii")))
    except ValueError as error:
        raise ConfigurationError(f"certificate_pem of {name} is malformed: {error}") from error
    if names != [name]:
        raise ConfigurationError(f"certificate_pem is for {', '.join(names)}, not for {name}")


def verify_key_generation(node: NodeRecord | AddReferee, generation: int) -> None:
    """Raise `ConfigurationError` unless the valid `node` belongs to the keys of `generation`."""
    [(name, certificate)] = decode_peer_certificates(node.certificate_pem.encode()).items()
    if certificate.generation < generation:
        raise ConfigurationError(
            f"{name} was created with keys that `amend keys` has replaced; add a new "
            f"{parse_node_name(name).role}, and if the run directory was restored, repeat "
            "`roundledger amend keys` first"
        )
    if certificate.generation > generation:
        raise ConfigurationError(
            f"{name} has later keys than this node; deploy what `amend keys` has written first"
        )


def list_referee_names(state: LedgerState, configured_names: Iterable[str]) -> list[str]:
    """Return the configured and the validly added referees that the owner has not removed."""
    names, removed_names = set(NodeRole.REFEREE.select_names(configured_names)), set()
    for action in (order.body.action for order in state.orders):
        if isinstance(action, RemoveReferee):
            removed_names.add(NodeRole.REFEREE.format_name(action.referee_index))
        elif isinstance(action, AddReferee):
            with suppress(ConfigurationError):
                verify_node_record(describe_referee(action))
                names.add(NodeRole.REFEREE.format_name(action.referee_index))
    return sorted(names - removed_names)
