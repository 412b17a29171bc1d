"""Limits of the audits. Each test asserts what the product lacks."""

from roundledger.ledger.audits.duties import list_referee_audits
from roundledger.protocol import entries
from roundledger.protocol.draws import DrawKind
from roundledger.protocol.encoding import decode
from roundledger.protocol.manifest import AuditPolicy, PolicyV2
from roundledger.protocol.rules import LATEST_REVISION
from roundledger.server.aggregator.derive import screening
from tests.audits.script import AuditScript
from tests.client.scenarios import create_cluster, start_auditors, wait_for_completion
from tests.support.known_issues import check_precondition, expect_failure

HOST_COUNT, AUDITOR_COUNT = 24, 4


def create_script():
    script = AuditScript(HOST_COUNT, AUDITOR_COUNT)
    script.apply(entries.ActivateRevision(LATEST_REVISION))
    return script


@expect_failure("somebody must audit, or the run stops")
def test_colluders_share_of_the_audits_does_not_rise_while_honest_auditors_are_absent():
    script = create_script()
    colluders, honest_indexes = set(script.auditors[:2]), script.auditors[2:]
    script.disconnect_auditors(honest_indexes)
    script.advance_time(2 * script.state.policy.round_ms)
    script.run_rounds()
    draws = script.list_draws(DrawKind.ALLOCATED)
    assert sum(colluders.issuperset(item.auditor_indexes) for item in draws) <= HOST_COUNT * 3 // 4


@expect_failure("only the referee remains to execute them")
def test_referee_gets_few_audits_after_the_auditors_are_convicted():
    script = create_script()
    script.run_rounds()
    for index in script.auditors:
        script.convict_participant(index)
    script.advance_time(script.state.policy.window_ms)
    assert len(list_referee_audits(script.state)) < HOST_COUNT // 2


def list_logged_screens():
    audit = AuditPolicy(sample_ppm=0, screen_count=1)
    cluster = create_cluster(policy_type=PolicyV2, start_host_count=4, last_round=1, audit=audit)

    async def run_scenario():
        cluster.start_nodes()
        start_auditors(cluster)
        for index in range(4):
            cluster.start_participant(index)
        state = await wait_for_completion(cluster)
        return [item async for item in cluster.observer.reader.follow_entries(1, state.log_index)]

    commands = (decode(i, entries.Entry).command for i in cluster.loop.run(run_scenario()) if i)
    return [item.host_indexes for item in commands if isinstance(item, entries.RecordScreens)]


@expect_failure("no second node repeats a screen, whose floats differ between machines")
def test_wrong_float_of_one_aggregator_changes_no_screen(monkeypatch):
    [(host_index,)] = expected = list_logged_screens()
    select_outliers, wrong_results = screening.select_outliers, [((host_index + 1) % 4,)]

    def select_wrongly_once(*arguments):
        return wrong_results.pop() if wrong_results else select_outliers(*arguments)

    monkeypatch.setattr(screening, "select_outliers", select_wrongly_once)
    screens = list_logged_screens()
    check_precondition(not wrong_results, "an aggregator has computed the wrong result")
    assert screens == expected
