"""The replica endpoint that ranks participants by the work of their final rounds."""

from roundledger.protocol.api.browsing import PageRead
from roundledger.protocol.api.common import Reply
from roundledger.protocol.api.reads import build_read_route
from roundledger.protocol.encoding import Message, Positive, Unsigned
from roundledger.protocol.identifiers import ParticipantField
from roundledger.protocol.rpc import Endpoint


class Ranking(Message, frozen=True):
    # Keys with equal work have equal ranks.
    rank: Positive
    participant_index: ParticipantField
    # The local steps of the contributions that it executed, and of those that its audits passed.
    executed_step_count: Unsigned
    audited_step_count: Unsigned


class RankingsReply(Reply, frozen=True):
    total_count: Unsigned
    rankings: tuple[Ranking, ...]


LIST_RANKINGS = Endpoint(
    "list_rankings",
    PageRead,
    RankingsReply,
    "One page of the unconvicted keys with final work, by their contributions and audits together.",
    build_read_route("/v1/rankings"),
)
