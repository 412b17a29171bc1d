"""False reports from many addresses do not delay the report of a listed witness or a key."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.api.watching import FakeReport
from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.manifest import ManifestExtensions
from roundledger.protocol.replies import Position
from roundledger.protocol.rpc import caller_address
from roundledger.protocol.upload_credentials import format_credential, format_witness_credential
from roundledger.protocol.witnessing import WitnessKey
from roundledger.server.referee.fake_reports import FakeReports
from tests.aggregator.cluster import run_simulated
from tests.simulation.loop import wait_until
from tests.support.runs import derive_key, derive_seed

RUN_ID = bytes(32)
EXECUTION_MS = 1000
FINAL_ROUND = 5
ROUND_MS = 60_000
# No round has a contribution of this host.
ABSENT_HOST_INDEX = 2000
WITNESS_KEY = WitnessKey("witness", derive_seed("witness"))
KEYS = {index: derive_key("participant", index) for index in range(30)}
MANIFEST = SimpleNamespace(extensions=ManifestExtensions(witnesses=(str(WITNESS_KEY.witness),)))
WITNESS_CREDENTIAL = format_witness_credential(
    SimpleNamespace(run_id=RUN_ID, manifest=MANIFEST), WITNESS_KEY
)


class RecordingReports(FakeReports):
    """Every execution reproduces its header. The search for an absent one takes `lookup_ms`."""

    def __init__(self, lookup_ms=0):
        self.lookup_ms = lookup_ms
        state = SimpleNamespace(
            run_id=RUN_ID,
            manifest=MANIFEST,
            position=Position(0, 0),
            final_round=FINAL_ROUND,
            policy=SimpleNamespace(round_ms=ROUND_MS),
            active_hosts=KEYS,
            active_auditors=(),
            participants=KEYS,
            find_contribution=lambda header: (
                header.slot.round_number > FINAL_ROUND
                and header.slot.host_index < ABSENT_HOST_INDEX
            ),
        )
        super().__init__(
            SimpleNamespace(state=state, wait_for_index=AsyncMock()), None, (), None, lambda: False
        )
        self.host_indexes = []
        self.append_case(())
        self.task = asyncio.create_task(self.run())

    async def _check_report(self, header):
        self.host_indexes.append(header.slot.host_index)
        if header.slot.host_index >= ABSENT_HOST_INDEX:
            await asyncio.sleep(self.lookup_ms / 1000)
            return True
        await asyncio.sleep(EXECUTION_MS / 1000)
        return False

    async def send_report(self, address, host_index, credential="", round_number=FINAL_ROUND + 1):
        caller_address.set(address)
        header = Header(Slot(round_number, bytes(32), host_index), 0, bytes(32), bytes(32))
        return (await self.submit_report(FakeReport(header, 0, credential))).is_taken


async def measure_delay_behind_flood(credential, colluder_indexes=()):
    """Return the milliseconds until the report's execution starts, or None if it is refused."""
    reports = RecordingReports()
    for index in range(100):
        await reports.send_report(f"address {index}", index)
    await asyncio.sleep(EXECUTION_MS / 2000)
    for index in colluder_indexes:
        await reports.send_report("colluder", index, format_credential(RUN_ID, index, KEYS[index]))
    start_ms = get_monotonic_ms()
    if not await reports.send_report("address 0", 1000, credential):
        return None
    await wait_until(lambda: 1000 in reports.host_indexes)
    return get_monotonic_ms() - start_ms


@run_simulated
async def test_report_with_a_credential_waits_only_for_the_running_execution():
    assert await measure_delay_behind_flood(WITNESS_CREDENTIAL, KEYS) < EXECUTION_MS
    assert await measure_delay_behind_flood(format_credential(RUN_ID, 0, KEYS[0])) < EXECUTION_MS
    assert await measure_delay_behind_flood(format_credential(RUN_ID, 0, KEYS[1])) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing tells it from the others")
@run_simulated
async def test_report_without_a_credential_is_taken_during_a_flood():
    reports = RecordingReports()
    for index in range(100):
        await reports.send_report(f"address {index}", index)
    assert await reports.send_report("watcher", 1000)


@run_simulated
async def test_equal_reports_share_an_execution_and_non_final_rounds_go_first():
    reports = RecordingReports()
    await reports.send_report("a", 1, round_number=FINAL_ROUND)
    for address in "bcd":
        await reports.send_report(address, 2)
    await asyncio.sleep(9 * EXECUTION_MS / 1000)
    assert reports.host_indexes == [2]
    await asyncio.sleep(100 * EXECUTION_MS / 1000)
    assert reports.host_indexes == [2, 1]
    assert not await reports.send_report("d", 3)


@pytest.mark.parametrize("has_credentials", [True, False])
@pytest.mark.parametrize(("referee_cases", "lookup_ms"), [((), 1000), (("audit",), 0)])
def test_repeated_reports_of_absent_headers_starve_no_report(
    has_credentials, referee_cases, lookup_ms
):
    async def repeat_report(reports, index):
        credential = format_credential(RUN_ID, index, KEYS[index]) if has_credentials else ""
        while True:
            await reports.send_report(f"address {index}", ABSENT_HOST_INDEX + index, credential)
            await asyncio.sleep(1)

    async def scenario():
        reports = RecordingReports(lookup_ms)
        reports.append_case(referee_cases)
        tasks = [asyncio.create_task(repeat_report(reports, index)) for index in range(3)]
        await asyncio.sleep(0.5)
        assert await reports.send_report("watcher", 1000, round_number=FINAL_ROUND)
        await asyncio.sleep((len(tasks) + 2) * ROUND_MS / 1000)
        assert 1000 in reports.host_indexes

    run_simulated(scenario)()
