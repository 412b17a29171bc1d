"""A replica's CPU time for each read, on the modelled ledger of a large fleet or a long run.

The services run in this process without HTTP. An entry precedes each call, as in a busy run.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock, patch

from benchmarks.reporting import create_parser, print_result
from roundledger.consensus.status import LogStatus, ReplicaHealth, ReplicaState
from roundledger.ledger.transition import Outcome, apply_entry
from roundledger.owner.forecast import simulation
from roundledger.owner.forecast.fleet import Workload
from roundledger.owner.setup.settings import RoundSettings, RunSettings
from roundledger.protocol.api import browsing, reads
from roundledger.protocol.api.common import Read
from roundledger.protocol.encoding import decode, encode
from roundledger.server.replica.api.browsing import BrowsingService
from roundledger.server.replica.api.ownership import OwnershipService
from roundledger.server.replica.api.reads import ReadService
from roundledger.server.replica.api.status import StatusService
from roundledger.server.replica.peer_api import LeaderView, OnlineSets
from roundledger.server.replica.presence import PresenceTable
from roundledger.server.replica.state import history_records
from roundledger.server.replica.state.final_rounds import FinalRounds
from roundledger.server.replica.state.snapshots import Snapshot
from roundledger.server.replica.state.voided_passes import VoidedPasses
from roundledger.server.waiting import ChangeNotifier

REPEAT_COUNT = 3


class ModelledReplica:
    """It stands in for the applier, the log and the history store."""

    def __init__(self, host_count: int, round_count: int) -> None:
        self.entry_listeners, self.changes = [], ChangeNotifier()
        self.prepare_read = self.wait_for_index = self.synchronize = AsyncMock()
        self.check_epoch, self.memoized_values = Mock(), {}
        self._entries, self._records, self._snapshot = [], [], None
        policy = RunSettings(rounds=RoundSettings(5)).build_policy()
        workload = Workload(host_count, dropout_rate=0.08, auditing_share=1)
        with patch.object(simulation, "apply_entry", self._apply_entry):
            model = simulation.FleetSimulation(policy, workload, seed=0)
            model.run_rounds(round_count)
            for _ in range(simulation.TICKS_PER_ROUND * 3 // 4):
                model.run_tick()
        self.state = model.state

    def memoize(self, key: object, compute_value: Callable[[], object]) -> object:
        if key not in self.memoized_values:
            self.memoized_values[key] = compute_value()
        return self.memoized_values[key]

    def estimate_time_ms(self) -> int:
        return self.state.time_ms

    async def read_entries(self, first_index: int, max_bytes: int) -> list[bytes]:
        return self._entries[first_index - 1 : first_index + 3]

    async def load_details(self, round_number: int) -> history_records.RoundDetails:
        await asyncio.sleep(0)
        record = history_records.decompress_record(self._records[round_number - 1].details)
        return decode(record, history_records.RoundDetails)

    async def load_summaries(self, round_numbers: range) -> list[reads.RoundSummary]:
        records = (self._records[number - 1].totals for number in round_numbers)
        return list(
            map(history_records.decode_summary, map(history_records.decompress_record, records))
        )

    def _apply_entry(self, state: object, encoded_entry: bytes) -> Outcome:
        self._snapshot = self._snapshot or Snapshot(state, {}, state.run_id, state.link)
        self._entries.append(encoded_entry)
        outcome = apply_entry(state, encoded_entry)
        if final_round := outcome.final_round:
            self._records.append(history_records.derive_records(final_round, self._snapshot))
        return outcome


def build_reads(replica: ModelledReplica) -> dict[str, Callable[[], Awaitable[object]]]:
    state, presence = replica.state, PresenceTable()
    voided = VoidedPasses(replica, replica, Mock())
    presence.update_sets(OnlineSets(*[(0, len(state.participants))] * 2), 0)
    final_rounds = FinalRounds(state.run_id, replica, replica)
    rounds = ReadService(Mock(), replica, replica, final_rounds, voided)
    pages = BrowsingService(replica, replica, replica, presence, voided)
    health = (ReplicaHealth(ReplicaState.ACTIVE, 0),)
    cluster = Mock(replica_names=["replica-0"], node_name="replica-0", leader_name="replica-0")
    cluster.log.get_status.return_value = LogStatus(0, 1, 0, 0, 0, True, (), None, health)
    cluster.forks.describe_fork.return_value, cluster.context.node_urls = None, {}
    cluster.context.observations.list_node_names.return_value = []
    view = LeaderView(finality_blocker=reads.Blocker("audits", "required audits are pending"))
    liveness = SimpleNamespace(view=view, presence=presence, view_listeners=[])
    status, ownership = StatusService(cluster, replica, liveness), OwnershipService(replica)
    head, final = state.head_round, state.final_round

    async def build_proof() -> object:
        return (await final_rounds.get_round(final, 1_000)).tree.build_proof(0)

    return {
        "status": lambda: status.get_status(Read()),
        "inclusion_proof": build_proof,
        "latest_rounds": lambda: rounds.list_rounds(reads.RoundsRead(max(1, head - 20))),
        "chart_rounds": lambda: rounds.list_rounds(reads.RoundsRead(1, stride=1 + head // 500)),
        "head_round": lambda: rounds.get_round(reads.RoundRead(head)),
        "final_round": lambda: rounds.get_round(reads.RoundRead(final)),
        "participants": lambda: pages.list_participants(browsing.PageRead()),
        "head_slots": lambda: pages.list_round_slots(browsing.RoundSlotsRead(head)),
        "final_slots": lambda: pages.list_round_slots(browsing.RoundSlotsRead(final)),
        "host_slots": lambda: pages.list_host_slots(browsing.HostSlotsRead(1)),
        "disputes": lambda: pages.list_disputes(Read()),
        "invite_numbers": lambda: ownership.get_used_numbers(Read()),
    }


async def measure_reads(replica: ModelledReplica) -> dict[str, dict[str, float]]:
    """The first call finds the caches of final rounds as the earlier reads have left them."""
    results = {}
    for name, read in build_reads(replica).items():
        durations_ms = []
        for _ in range(1 + REPEAT_COUNT):
            replica.memoized_values.clear()
            start_seconds = time.process_time()
            encode(await read())
            durations_ms.append(round(1000 * (time.process_time() - start_seconds), 2))
        results[name] = {"first_ms": durations_ms[0], "later_ms": min(durations_ms[1:])}
    return results


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--hosts", type=int, default=20_000, help="that all audit")
    parser.add_argument("--rounds", type=int, default=8, help="final ones")
    options = parser.parse_args()
    replica = ModelledReplica(options.hosts, options.rounds)
    print_result(asyncio.run(measure_reads(replica)), options.json)


if __name__ == "__main__":
    main()
