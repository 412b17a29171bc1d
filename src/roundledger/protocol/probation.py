"""The records of a key's probation, which follows its first false header. From revision 2 on."""

from enum import StrEnum

from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.encoding import NamedRecord, Record, Unsigned
from roundledger.protocol.identifiers import ParticipantField


class ProbationStatus(StrEnum):
    # The key's next false header leads to probation.
    AVAILABLE = "available"
    # The key is convicted, and the leader will start its probation.
    PENDING = "pending"
    # The key hosts, each of its contributions needs two passes, and it audits nothing.
    ACTIVE = "active"
    # The owner has lifted it, the key was convicted during it, or it has signed a false pass.
    EXHAUSTED = "exhausted"


class ProbationTarget(NamedRecord, frozen=True, kw_only=True):
    participant_index: ParticipantField


class StartProbation(Record, frozen=True, tag="start_probation"):
    """Ends a conviction like a pardon, and makes the key's pending probation active."""

    target: ProbationTarget


class Trial(NamedRecord, frozen=True, kw_only=True):
    header: SignedHeader


class RequestTrial(Record, frozen=True, tag="trial"):
    """Asks the referee to re-execute a returned key's header before any round accepts it."""

    trial: Trial


class InheritedProbation(NamedRecord, frozen=True, kw_only=True):
    # This many of the key's next contributions are audited twice, whatever its status.
    contribution_count: Unsigned = 0
    # Otherwise it is exhausted.
    is_active: bool = False
    participant_index: ParticipantField


class InheritProbation(Record, frozen=True, tag="inherit_probation"):
    """The owner's order that carries a key's active or exhausted probation into a successor."""

    probation: InheritedProbation
