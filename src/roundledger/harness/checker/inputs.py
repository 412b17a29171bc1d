"""What the model of the ledger is told besides the entries."""

import math
from collections.abc import Callable, Mapping, Set
from typing import NamedTuple

from roundledger.protocol.audits import AuditPass
from roundledger.protocol.contributions import Header
from roundledger.protocol.digests import Digest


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
    # By header digest: the drawn auditor of each of those audits after the entry.
    final_auditors: Mapping[Digest, int] = {}


class GroundTruth(NamedTuple):
    """What only the author of a scenario knows."""

    honest_indexes: Set[int]
    is_fake: Callable[[Header], bool]
    # The longest time that a referee may so far have expected an execution to take.
    get_max_execution_ms: Callable[[], float] = lambda: math.inf
