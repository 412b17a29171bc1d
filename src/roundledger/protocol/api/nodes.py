"""Endpoints through which aggregators and referees reach the replicas."""

from roundledger.protocol.api.common import Empty, Read, Reply
from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.checksums import CheckedMessage, CheckedReply
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Message, Positive, Unsigned
from roundledger.protocol.entries import Command
from roundledger.protocol.groups import MoveProgress
from roundledger.protocol.identifiers import LogIndexField
from roundledger.protocol.rpc import Endpoint

# While no entry arrives, each node hashes its state again at this interval.
RECHECK_INTERVAL_MS = 5_000


class SealResult(Message, frozen=True):
    seal_index: LogIndexField
    result: StripeResult


class StripeReport(Message, frozen=True):
    stripe_index: Unsigned
    # Verified headers whose payload for this stripe is durable on a write quorum.
    durable_headers: tuple[SignedHeader, ...]
    # Of the sealed rounds that await their commits, as far as this aggregator can rebuild them.
    seal_results: tuple[SealResult, ...]
    # The committed, non-final seals whose bytes are all on this aggregator's disk.
    held_seal_indexes: tuple[Unsigned, ...]
    # Whether it has yet to reach the head's weights after its start or a loss of updates.
    is_rebuilding: bool = False
    # The `hash_signature_check` of each of those headers that this aggregator has verified itself.
    check_digests: tuple[Digest, ...] = ()
    # Set by the target of a move.
    move_progress: MoveProgress | None = None


class DiskReservation(Message, frozen=True):
    # What finalizing and archiving the non-final rounds still has to write.
    fixed_bytes: Unsigned = 0
    # What one more round adds.
    round_bytes: Unsigned = 0


class AggregatorReport(CheckedMessage, frozen=True):
    """Sent at every change and periodically. The leader keeps reports in memory only."""

    aggregator_index: Unsigned
    stripes: tuple[StripeReport, ...]
    has_disk_space: bool
    # The leadership that, with this report, has been sent every durable header still unaccepted.
    leadership_id: Unsigned
    # Equal for aggregators that share their free space. Empty if it is not shared.
    file_system_id: str = ""
    reservation: DiskReservation = DiskReservation()
    # Whether an upload that this aggregator received has long waited for its group's disks.
    has_slow_writes: bool = False
    # Of the state in which its durable headers were admissible.
    log_index: Unsigned | None = None
    # Its archive may hold a later history than the ledger's, and no leader has ruled that out.
    is_archive_unchecked: bool = False


class ReportReply(CheckedReply, frozen=True):
    """The leader has the report. Any other replica forwards it."""

    leader_name: str
    # When this changes, the leader has lost earlier reports, and durable headers must be resent.
    leadership_id: Unsigned
    # The total of the other aggregators on the sender's file system.
    neighbor_reservation: DiskReservation = DiskReservation()
    # The stripes whose members have all reported on a seal, without a majority for any result.
    split_stripes: tuple[Unsigned, ...] = ()
    # Since the last cold start, the archive or the owner has shown that no later history exists.
    is_history_confirmed: bool = False


class ProposeRequest(CheckedMessage, frozen=True):
    command: Command


class ProposeReply(CheckedReply, frozen=True):
    # Why the ledger rejected the command, or None if the command took effect.
    rejection: str | None


class StateCheck(CheckedMessage, frozen=True):
    """The digests of a replica's state after an empty entry."""

    log_index: Unsigned
    # That of the latest `Rejoin` entry. With `log_index` it identifies the log up to there,
    # because a log can fork only when replicas restart, and each start draws a new nonce.
    rejoin_nonce: Unsigned
    chain_digest: Digest
    layout_digest: Digest
    state_digest: Digest
    # It also covers what only replicas derive: the records of final rounds.
    snapshot_digest: Digest


class FollowRequest(CheckedMessage, frozen=True):
    node_name: str
    # None asks for no entries.
    first_index: Positive | None
    # The replica waits up to `wait_ms` for an entry or for a later leadership than this one.
    leadership_id: Unsigned
    wait_ms: Unsigned
    # The request is invalid if the ledger does not contain this position.
    anchor: StateCheck | None = None
    # The node has no stored anchor, and has yet to accept this ledger's history.
    is_provisional: bool = False
    # The node has yet to compare the ledger with its archive, or has found a later round there.
    is_history_unconfirmed: bool = False


class FollowReply(CheckedReply, frozen=True):
    entries: tuple[bytes, ...]
    leader_name: str
    leadership_id: Unsigned
    # The latest one that a majority of the replicas has confirmed.
    state_check: StateCheck | None = None


class AnchorRequest(CheckedMessage, frozen=True):
    # The request is invalid if the ledger does not contain this position.
    anchor: StateCheck | None


class AnchorReply(CheckedReply, frozen=True):
    # The ledger takes clients' requests, because it is known to be no old copy.
    is_verified: bool
    # So many aggregators follow it that no majority of a group can contradict it.
    is_accepted: bool


class SnapshotRequest(Message, frozen=True):
    layout_digest: Digest


class SnapshotReply(CheckedReply, frozen=True):
    encoded_state: bytes


class SketchSeedReply(CheckedReply, frozen=True):
    seed: Digest


class ReexecuteRequest(CheckedMessage, frozen=True):
    header: SignedHeader
    stripe_weights: tuple[Digest, ...]
    stripe_index: Unsigned
    # The ledger has a finding for the header, so a mismatch needs no verdict.
    is_settled: bool = False


class ReexecuteReply(Reply, frozen=True):
    payload: bytes
    # Those of its Merkle proof under the update digest.
    siblings: tuple[Digest, ...]
    # That of the execution, which can differ from the header's.
    trace_commitment: Digest | None = None


class VoidedWorkRead(Read, frozen=True):
    first_round: Positive


class VoidedWorkReply(Reply, frozen=True):
    # None if no round from `first_round` on has any.
    round_number: Positive | None
    host_indexes: tuple[Unsigned, ...]


REPORT_STRIPES = Endpoint(
    "report_stripes", AggregatorReport, ReportReply, "Tell the leader what an aggregator holds."
)
PROPOSE = Endpoint(
    "propose",
    ProposeRequest,
    ProposeReply,
    "Log a verified command through any replica, and wait until it is applied.",
)
FOLLOW_LEDGER = Endpoint(
    "follow_ledger", FollowRequest, FollowReply, "Wait for committed entries or a new leader."
)
ANNOUNCE_POSITION = Endpoint(
    "announce_position", FollowRequest, Empty, "Show a follower's position. It needs no quorum."
)
CHECK_ANCHOR = Endpoint(
    "check_anchor", AnchorRequest, AnchorReply, "Whether the run has accepted this ledger."
)
GET_SNAPSHOT = Endpoint(
    "get_snapshot", SnapshotRequest, SnapshotReply, "The latest confirmed ledger state."
)
GET_COMMIT_POSITION = Endpoint(
    "get_commit_position",
    Empty,
    CheckedReply,
    "A position that includes every entry committed before the request.",
)
GET_SKETCH_SEED = Endpoint(
    "get_sketch_seed", Read, SketchSeedReply, "The secret seed of the near-duplicate screen."
)
FIND_VOIDED_WORK = Endpoint(
    "find_voided_work",
    VoidedWorkRead,
    VoidedWorkReply,
    "The next final round with unsettled contributions whose passes no longer stand.",
)
REEXECUTE_STRIPE = Endpoint(
    "reexecute_stripe",
    ReexecuteRequest,
    ReexecuteReply,
    "Have a referee recompute lost bytes. If the header is false, it convicts instead.",
)
