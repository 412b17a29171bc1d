"""Limits of audits and disputes. Each test asserts the behaviour that the product lacks."""

import pytest

from roundledger.protocol import entries
from roundledger.protocol.evidence import EquivocationProof
from roundledger.protocol.orders import Pardon
from tests.audits.script import AuditScript
from tests.audits.test_revision import REVISION


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, reason=reason, raises=AssertionError)


@expect_failure("a header has no signing time")
def test_equivocation_after_a_pardon_in_a_round_that_it_covers_convicts():
    script = AuditScript(2, 1)
    script.apply(REVISION)
    script.open_round()
    script.convict_participant(0)
    script.apply_order(Pardon((0,)))
    proof = EquivocationProof(*(script.build_header(0, variant) for variant in "ab"))
    script.append(entries.RecordEquivocation(proof))
    assert 0 in script.state.convictions


@expect_failure("no trusted node re-executes a contribution that its drawn auditor has passed")
def test_fake_that_a_colluding_auditor_passes_does_not_become_final():
    script = AuditScript(1, 1)
    script.apply(REVISION)
    script.run_rounds(fakes=[0])
    script.settle_rounds()
    assert script.state.final_round == 0
