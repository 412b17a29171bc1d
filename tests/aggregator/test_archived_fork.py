"""The step of docs/reference/integrity.md for an archive that has the rounds of an abandoned
history."""

import asyncio

from tests.client.test_restores import AGGREGATOR_NAMES, RestorableRun
from tests.simulation.archive import SimulatedArchive
from tests.simulation.loop import wait_until


def test_run_continues_once_the_named_rounds_have_left_the_archive():
    run = RestorableRun(round_ms=1_000, window_ms=500)
    cluster = run.cluster
    archive = cluster.archive = SimulatedArchive(cluster.loop, 0)

    def list_contradictions():
        registries = (
            (cluster.processes[name], cluster.nodes[name]._context.problems)
            for name in AGGREGATOR_NAMES
        )
        problems = (i for process, item in registries for i in process.call(item.list_problems))
        return [item.message for item in problems if item.code == "ledger_contradiction"]

    async def run_scenario():
        await run.start_run()
        cluster.start_participant(1)
        await cluster.wait_for_state(lambda state: state.final_round >= 6)
        cluster.kill_process("participant-1")
        run.restore_backup()
        await wait_until(list_contradictions, interval_ms=100)
        for _ in range(3):
            if not (messages := " ".join(list_contradictions())):
                break
            assert "backup" not in messages
            for name in AGGREGATOR_NAMES:
                cluster.kill_process(name)
            for key in list(archive.objects):
                prefix = key.rpartition("/")[0]
                if "/recovery/" in key:
                    del archive.objects[key]
                    continue
                is_final = int(prefix.rpartition("/")[2]) <= cluster.observer.state.final_round
                if f"{prefix}/" in messages or not is_final:
                    del archive.objects[key]
            for name in AGGREGATOR_NAMES:
                cluster.start_node(name)
            await asyncio.sleep(3)
        await cluster.wait_for_state(lambda state: state.final_round >= 9, 20_000)
        assert not list_contradictions()

    cluster.loop.run(run_scenario())
