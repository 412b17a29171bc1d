"""The taint check of replay, on histories that the ledger's own rules never produce."""

import pytest
from msgspec.structs import replace

from roundledger.client.download.lineage import Lineage
from roundledger.protocol.audits import get_claimed_result
from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.evidence import Verdict
from roundledger.protocol.history import (
    CommittedRound,
    FinalContribution,
    FinalRound,
    Finding,
    StruckContribution,
)
from roundledger.protocol.signatures import Signed
from roundledger.verify.replaying.bases import (
    RetainedCommit,
    RoundBases,
    TaintCheck,
    describe_bases,
)
from roundledger.verify.replaying.ledger_scan import find_base_path
from tests.support.runs import build_test_run

ZERO = bytes(32)


def build_struck(base_digest, host_index=0, finding=Finding.CORRECT, indexes=(1, 9)):
    header = Header(Slot(1, base_digest, host_index), host_index, ZERO, ZERO)
    return StruckContribution(Signed(header, b""), *indexes, finding)


def test_retained_commit_summed_what_filled_a_slot_at_its_seal():
    commit = CommittedRound(1, ZERO, 5, 6, 0, 2, ())
    struck = [
        build_struck(ZERO, host, indexes=item) for host, item in enumerate([(1, 3), (2, 8), (7, 9)])
    ]
    final = [FinalContribution(host, host, index, (), True) for host, index in ((3, 4), (4, 10))]
    final_round = FinalRound(
        commit, None, 0, None, 0, 0, final, retained_commits=(commit,), struck=struck
    )
    assert describe_bases(final_round, ()).retained == [
        RetainedCommit(commit, [1], [struck[1].header.body])
    ]


def test_round_must_rest_on_checked_work_only():
    manifest = build_test_run().run.manifest
    base = manifest.initial_checkpoint.compute_weights_digest()
    commit = CommittedRound(1, base, 5, 6, 0, 1, (StripeResult(ZERO, ZERO, ZERO, ZERO),))
    on_other_base = build_struck(ZERO).header

    def check_round(**fields):
        check = TaintCheck(manifest)
        check.add_verdict(Verdict(on_other_base, (), get_claimed_result(on_other_base.body)))
        check.check_round(commit, replace(RoundBases(None, {base}, (), []), **fields))

    check_round(struck=(build_struck(base, finding=Finding.VARYING),))
    for expected, fields in [
        ("unchecked struck", {"struck": (build_struck(base),)}),
        ("tainted base", {"base_digests": {base, ZERO}}),
        ("tainted base", {"base_commit_index": 3, "base_digests": set()}),
        (
            "tainted commit",
            {"retained": [RetainedCommit(replace(commit, parent_digest=ZERO), [], [])]},
        ),
        ("tainted commit", {"retained": [RetainedCommit(replace(commit, commit_index=0), [], [])]}),
        ("tainted commit", {"retained": [RetainedCommit(commit, [], [on_other_base.body])]}),
    ]:
        with pytest.raises(VerificationError, match=expected):
            check_round(**fields)


def test_verdict_on_a_base_that_no_commit_produced_is_refused():
    with pytest.raises(VerificationError, match="no commit produced"):
        find_base_path(build_test_run().run.manifest, Lineage(), None, Slot(2, ZERO, 0))
