"""What the model of the ledger is told besides the entries."""

from collections.abc import Callable, Set
from typing import NamedTuple

from roundledger.protocol.audits import AuditPass
from roundledger.protocol.contributions import Header


class Decision(NamedTuple):
    """What the ledger under test made of one entry.

    The model does not repeat the assignment of audits, so it knows necessary conditions only. It
    judges each decision by those, and derives all consequences itself.
    """

    is_rejected: bool = False
    offenders: frozenset[int] = frozenset()
    # (contribution id, auditor index) of each pass that counts toward an audit.
    counted_passes: frozenset[tuple[int, int]] = frozenset()
    # The same of each pass that answers an assignment, whether or not it counts.
    answered_passes: frozenset[tuple[int, int]] = frozenset()
    # The hosts with an upper slot in the round that it opens.
    upper_hosts: frozenset[int] = frozenset()
    # The passes that answered the audits of a convicted key's final work.
    final_passes: frozenset[AuditPass] = frozenset()


class GroundTruth(NamedTuple):
    """What only the author of a scenario knows."""

    honest_indexes: Set[int]
    is_fake: Callable[[Header], bool]
