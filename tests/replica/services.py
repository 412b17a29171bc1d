"""A replica's read services on a hand-written ledger, without a log, a disk or peers."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from msgspec.structs import replace

from roundledger.protocol.replies import UnavailableError
from roundledger.server.replica.api.browsing import BrowsingService
from roundledger.server.replica.api.certificates import CertificateService
from roundledger.server.replica.api.reads import ReadService
from roundledger.server.replica.peer_api import LeaderView
from roundledger.server.replica.presence import PresenceTable
from roundledger.server.replica.state.history_records import (
    RoundDetails,
    decode_summary,
    decompress_record,
    encode_records,
)
from roundledger.server.replica.state.voided_passes import VoidedPasses
from roundledger.server.replica.state.work_index import WorkIndex
from roundledger.server.waiting import ChangeNotifier
from tests.audits.script import AuditScript
from tests.simulation.disk import MemoryDisk
from tests.simulation.loop import SimulatedLoop


class ScriptedReplica(AuditScript):
    """It is also its own `Applier` and `HistoryStore`."""

    def __init__(self, host_count=3, auditor_count=2, **options):
        self.entry_listeners, self.changes = [], ChangeNotifier()
        super().__init__(host_count, auditor_count, **options)
        self.prepare_read, self.wait_for_index = AsyncMock(), AsyncMock()
        self.synchronize, self.catch_up = AsyncMock(), AsyncMock()
        self.next_refresh_number = self.refreshed_number = 0
        self.loaded_rounds, self.has_history = [], True
        self.liveness = Mock(view=LeaderView(), presence=PresenceTable(), view_listeners=[])
        self.disk, self.uncopied_round_count = MemoryDisk(), 0
        self.start_services()

    def start_services(self):
        """A second call is like a restart from a current snapshot."""
        self.entry_listeners.clear()
        self.index = WorkIndex(self.disk, self, self)
        voided = self.voided_passes = VoidedPasses(self, self, self.index)
        final_rounds = SimpleNamespace(get_round=self.load_round)
        self.reads = ReadService(Mock(), self, self, final_rounds, voided)
        self.browsing = BrowsingService(self, self, self, self.liveness.presence, voided)
        self.certificates = CertificateService(
            self.keyed_run.run, (), Mock(), self, final_rounds, voided
        )

    def append(self, command):
        outcome = super().append(command)
        for listener in self.entry_listeners:
            listener(outcome)
        self.changes.notify()
        return outcome

    def finalize_rounds(self, round_count, **options):
        for _ in range(round_count):
            self.run_rounds(**options)
            self.settle_rounds()

    def memoize(self, key, compute_value):
        return compute_value()

    def estimate_time_ms(self):
        return self.time_ms

    async def read_entries(self, first_index, max_bytes):
        return self.encoded_entries[first_index - 1 :]

    async def load_details(self, round_number):
        assert round_number > 0
        await asyncio.sleep(0)
        if not self.has_history:
            raise UnavailableError("the record is being rebuilt")
        self.loaded_rounds.append(round_number)
        return RoundDetails(self.final_rounds[round_number - 1], {})

    async def load_totals(self, round_number):
        return replace(self.final_rounds[round_number - 1], contributions=())

    async def load_round(self, round_number):
        final_round, tree = self.final_rounds[round_number - 1], SimpleNamespace(root=bytes(32))
        return SimpleNamespace(final_round=final_round, headers=(), tree=tree, unaudited_counts={})

    async def load_summaries(self, round_numbers):
        details = [await self.load_details(number) for number in round_numbers]
        return [decode_summary(decompress_record(encode_records(item).totals)) for item in details]


def run_simulated(scenario):
    """Turn a coroutine function without fixtures into a test."""

    def run_test():
        SimulatedLoop().run(scenario())

    return run_test
