"""The number of claims about final contributions does not multiply replay's work."""

from collections import Counter

from msgspec.structs import replace

from roundledger.verify.replaying import spans
from roundledger.verify.replaying.replay import replay_export


def test_span_runs_at_most_twice_however_many_claims_name_its_rounds(finished_run, monkeypatch):
    run_span, run_counts, claim_counts = spans.SpanJob.run, Counter(), []

    def repeat_claims(job, context):
        run_counts[job] += 1
        result = run_span(job, context)
        claims = [item for item in result.events if isinstance(item, spans.FinalSlotClaimed)]
        claim_counts.append(len(claims))
        return replace(result, events=result.events + 5 * claims)

    monkeypatch.setattr(spans.SpanJob, "run", repeat_claims)
    replay_export(finished_run.export)
    assert any(claim_counts) and max(run_counts.values()) == 2
