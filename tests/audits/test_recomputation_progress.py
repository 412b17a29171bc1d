"""A recomputed round seals while one honest key can work, also a key on probation."""

import pytest

from roundledger.ledger.admission import Admission, judge_upload
from roundledger.protocol import entries
from roundledger.protocol.orders import Revoke
from roundledger.server.referee.cases import list_cases
from tests.audits.test_presumptions import presume_fakes
from tests.audits.test_probation import FAULTY, check_struck_work, create_script, start_probation

OFFLINE, SILENT, CHEATER = 1, 2, 3


def reopen_round(script):
    """Leave the slot of `OFFLINE` to recompute in a round with a roster."""
    script.run_rounds(hosts=[CHEATER], fakes=[CHEATER])
    fake = script.get_header(script.state.head_round, CHEATER)
    script.run_rounds(hosts=[OFFLINE])
    script.reexecute_header(fake)
    script.close_round()
    round_ = script.open_round()
    assert round_.list_unfilled_hosts() == [OFFLINE]
    return round_


def appoint_substitutes(script, candidates):
    return [item.substitute_index for item in script.appoint_substitutes(candidates, [OFFLINE])]


def test_key_that_awaits_its_trial_substitutes_once_the_others_have_timed_out():
    script = create_script()
    start_probation(script)
    reopen_round(script)
    assert appoint_substitutes(script, [FAULTY, SILENT]) == [SILENT]
    assert appoint_substitutes(script, [FAULTY, SILENT]) == []
    script.time_ms += script.state.policy.round_ms * 2
    assert appoint_substitutes(script, [FAULTY, SILENT]) == [FAULTY]


def test_banned_and_revoked_keys_displace_no_key_that_awaits_its_trial():
    script = create_script()
    start_probation(script)
    reopen_round(script)
    script.apply_order(Revoke((SILENT,)))
    assert appoint_substitutes(script, [FAULTY, SILENT, CHEATER]) == [FAULTY]


@pytest.mark.parametrize(
    ("variant", "expected"), [("honest", Admission.ADMISSIBLE), ("fake", Admission.DISPROVED)]
)
def test_referee_checks_a_presumed_header_that_its_executor_may_upload_again(variant, expected):
    script = create_script()
    round_ = reopen_round(script)
    assert appoint_substitutes(script, [FAULTY]) == [FAULTY]
    header = script.build_header(OFFLINE, variant, FAULTY)
    script.apply(entries.Accept((header,)))
    script.close_round()
    script.run_rounds(hosts=[FAULTY], fakes=[FAULTY])
    script.reexecute_header(script.get_header(3, FAULTY))
    presume_fakes(script, round_.struck)
    check_struck_work(script)
    script.advance_time(script.state.policy.window_ms)
    assert header not in [case.header for case in list_cases(script.state)]

    assert appoint_substitutes(script, [FAULTY]) == [FAULTY]
    assert judge_upload(script.state, header) is Admission.UNCHECKED
    assert header in [case.header for case in list_cases(script.state)]
    script.reexecute_header(header)
    assert judge_upload(script.state, header) is expected
    assert FAULTY not in script.state.convictions
    assert header not in [case.header for case in list_cases(script.state)]
