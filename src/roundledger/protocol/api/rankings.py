"""The replica endpoints that rank participants and teams by the work of their final rounds."""

from roundledger.protocol.api.browsing import PageRead
from roundledger.protocol.api.common import Reply
from roundledger.protocol.api.reads import build_read_route
from roundledger.protocol.encoding import Message, Positive, Unsigned
from roundledger.protocol.identifiers import ParticipantField
from roundledger.protocol.profiles import Name
from roundledger.protocol.rpc import Endpoint


class Ranking(Message, frozen=True):
    # Keys with equal work have equal ranks.
    rank: Positive
    participant_index: ParticipantField
    # The local steps of the contributions that it executed, and of those that its audits passed.
    # Both include the run's ancestors.
    executed_step_count: Unsigned
    audited_step_count: Unsigned
    name: Name = ""
    team: Name = ""


class TeamRanking(Message, frozen=True):
    rank: Positive
    team: Name
    # The ranked keys that name the team now, and the sums of their steps.
    key_count: Positive
    executed_step_count: Unsigned
    audited_step_count: Unsigned


class TeamsReply(Reply, frozen=True):
    total_count: Unsigned
    teams: tuple[TeamRanking, ...]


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
LIST_TEAMS = Endpoint(
    "list_teams",
    PageRead,
    TeamsReply,
    "One page of the teams, by the work of their ranked keys.",
    build_read_route("/v1/teams"),
)
