"""Validates the orders that add and remove referees. The transition accepts all of them."""

from collections.abc import Iterable
from contextlib import suppress

from roundledger.ledger.state import LedgerState
from roundledger.network.certificates import decode_peer_certificates
from roundledger.network.tls import normalize_url, parse_address
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.orders import AddReferee, RemoveReferee
from roundledger.protocol.rpc import NodeRole


def verify_referee_order(action: AddReferee) -> None:
    """Raise `ConfigurationError` if nodes or clients cannot parse a field of `action`."""
    name = NodeRole.REFEREE.format_name(action.referee_index)
    normalize_url(action.url)
    parse_address(action.peer_address)
    try:
        names = list(decode_peer_certificates(action.certificate_pem.encode("ascii")))
    except ValueError as error:
        raise ConfigurationError(f"certificate_pem of {name} is malformed: {error}") from error
    if names != [name]:
        raise ConfigurationError(f"certificate_pem is for {', '.join(names)}, not for {name}")


def verify_key_generation(action: AddReferee, generation: int) -> None:
    """Raise `ConfigurationError` unless the valid `action` belongs to the keys of `generation`."""
    [(name, certificate)] = decode_peer_certificates(action.certificate_pem.encode()).items()
    if certificate.generation < generation:
        raise ConfigurationError(
            f"{name} was created with keys that `amend keys` has replaced; add a new referee, "
            "and if the run directory was restored, repeat `roundledger amend keys` first"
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
                verify_referee_order(action)
                names.add(NodeRole.REFEREE.format_name(action.referee_index))
    return sorted(names - removed_names)
