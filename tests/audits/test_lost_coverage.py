"""Coverage by a pass whose contribution a rollback has dropped."""

import pytest

from roundledger.protocol.contributions import Slot
from roundledger.protocol.entries import Accept
from roundledger.protocol.manifest import Coverage
from tests.audits.script import FIRST_AUDITOR, AuditScript
from tests.audits.test_revision import REVISION
from tests.harness.test_checker_rules import list_violations
from tests.ledger.script import build_header

HOST_COUNT = 6


@pytest.mark.parametrize(("version", "is_revised"), [(1, False), (2, False), (2, True)])
def test_slot_is_audited_after_a_rollback_drops_the_pass_that_covered_it(version, is_revised):
    script = AuditScript(HOST_COUNT, 3, version, sample_ppm=0, coverage=Coverage.LATEST)
    if is_revised:
        script.apply(REVISION)
    script.run_rounds(fakes=[0])
    script.run_rounds()
    absent_index, substitute_index, *_ = (
        index
        for index in range(1, HOST_COUNT)
        if not any(script.get_contribution(number, index).audits.reason for number in (1, 2))
    )
    fake, header = script.get_header(1, 0), script.get_header(2, absent_index)
    struck = script.get_header(2, 0)
    script.apply(script.build_challenge(FIRST_AUDITOR, header, "false"))
    for item in (header, fake, struck)[: 1 + version]:
        script.reexecute_header(item)
    if version == 1:
        script.open_round()
    script.close_round()
    script.open_round()
    script.accept_hosts(set(range(1, HOST_COUNT)) - {absent_index})
    script.appoint_substitutes([substitute_index], offline={absent_index})
    slot = Slot(2, script.state.open_round.base_digest, absent_index)
    script.apply(Accept((build_header(slot, substitute_index),)))
    script.close_round()
    script.settle_rounds()
    assert (script.state.final_round, list_violations(script)) == (2, [])
