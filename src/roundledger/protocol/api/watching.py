"""The referee's endpoint for outsiders, who have no key."""

from typing import Annotated

import msgspec

from roundledger.protocol.api.common import Reply
from roundledger.protocol.contributions import Header
from roundledger.protocol.encoding import Message, Unsigned
from roundledger.protocol.rpc import Endpoint, NodeRole, Route


class FakeReport(Message, frozen=True):
    header: Header
    min_log_index: Unsigned = 0
    # With that of a listed witness or an active participant, it precedes the reports without one.
    credential: Annotated[str, msgspec.Meta(max_length=400)] = ""


class FakeReportReply(Reply, frozen=True):
    # False: a rate limit applies, and the sender may repeat the report later.
    is_taken: bool
    # Whether the referee's own execution gave the header's result. None: it has not tried yet.
    is_reproduced: bool | None = None
    # It has failed to reproduce some contribution, and executes no report before that verdict.
    has_suspected_fake: bool = False


REPORT_FAKE = Endpoint(
    "report_fake",
    FakeReport,
    FakeReportReply,
    "Ask an idle referee to re-execute a contribution. It needs no key, and is no evidence.",
    Route(NodeRole.REFEREE, "POST", "/v1/fake-reports"),
)
