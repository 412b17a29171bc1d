"""The history checker judges the aggregators' answers about the mirror, and the reads from it."""

import pytest
from msgspec.structs import replace

from roundledger.harness.checker.mirror import MirrorChecker
from roundledger.harness.checker.violations import ViolationError
from roundledger.harness.loadtest.history import BulkBytes, Call
from roundledger.protocol.api.mirror import DeltaLookup, MirrorLocation, MirrorObject, WeightsLookup
from roundledger.protocol.digests import hash_object
from roundledger.protocol.mirror import MirrorRead, MirrorUrl
from tests.audits.script import AuditScript
from tests.harness.test_checker_rules import build_timeline

URL = "https://cdn.invalid/run"
DELTA = MirrorObject("stripe-0-delta.bin", hash_object(b"delta"), 5)
LOOKUP = DeltaLookup(0, 1, DELTA.digest)


def check_download(lookup=LOOKUP, read_url=URL, data=b"delta", **location_changes):
    script = AuditScript(2, 2)
    signed = script.keyed_run.owner_key.sign(script.state.run_id, MirrorUrl(url=URL))
    location = MirrorLocation(URL, (DELTA,), 1, url_signature=signed.signature)
    checker, bulk = MirrorChecker(build_timeline(script)), BulkBytes(len(data), hash_object(data))
    call = Call("reader", None, read_url, "", 0, 0, b"", b"reply", None, bulk)
    checker.check_call(call, lookup, replace(location, **location_changes))
    checker.check_call(call, MirrorRead(DELTA.name), None)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"url": "https://other.invalid"}, "signature"),
        ({"url_signature": None}, "no signature"),
        ({"read_url": "https://other.invalid"}, "no aggregator has named"),
        ({"objects": ()}, "no aggregator has named"),
        ({"data": b"other"}, "digest"),
        ({"lookup": replace(LOOKUP, digest=hash_object(b"other"))}, "digest"),
        ({"lookup": WeightsLookup(0, 1)}, "non-final round 1"),
    ],
)
def test_each_deviation_from_a_correct_download_is_a_violation(changes, message):
    check_download()
    with pytest.raises(ViolationError, match=message):
        check_download(**changes)
