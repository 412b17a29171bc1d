"""The `[replica]` table of node.toml."""

from msgspec import Struct

from roundledger.protocol.encoding import Positive, Unsigned


class ReplicaSettings(Struct, frozen=True, forbid_unknown_fields=True):
    # The longest gap between two messages from the leader to a follower.
    heartbeat_interval_ms: Positive = 50
    # A follower starts an election after one to two times this long without a leader.
    election_timeout_ms: Positive = 300
    # A cold start no longer waits for a replica that has been unreachable for this long.
    suspend_timeout_ms: Positive = 30_000
    # How long a call to another replica may make no progress.
    peer_timeout_ms: Positive = 3_000
    # A restart applies at most about this many entries after loading the state snapshot.
    snapshot_interval_entries: Positive = 1_000
    # The most ledger time that a failover can lose.
    tick_interval_ms: Positive = 250
    # After aggregators have reported to a new leader, hosts of a dead machine have this long
    # to upload elsewhere before a deadline can seal the round.
    failover_grace_ms: Unsigned = 400
    # An aggregator's report counts as a confirmation for this long.
    report_timeout_ms: Positive = 2_000
    # A participant counts as live for this long after its last poll.
    presence_timeout_ms: Positive = 3_000
