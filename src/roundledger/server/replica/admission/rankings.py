"""Ranks keys and teams by their work. Nobody signs the lists."""

import numpy as np
from numpy.typing import NDArray

from roundledger.ledger.state import LedgerState
from roundledger.ledger.transition import Outcome
from roundledger.protocol.api import rankings
from roundledger.protocol.api.browsing import PageRead
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.profiles import RecordProfile
from roundledger.protocol.rpc import Service
from roundledger.server.replica.admission.credit import count_steps, list_convicted_indexes
from roundledger.server.replica.state.applier import Applier


def _rank_columns(columns: NDArray[np.int64]) -> list[list[int]]:
    """Return the rank and the values of each column with work, in the last two rows."""
    totals = columns[-2:].sum(axis=0)
    order = np.argsort(-totals, kind="stable")[: np.count_nonzero(totals > 0)]
    ranks = 1 + np.searchsorted(-totals[order], -totals[order])
    rows: list[list[int]] = np.vstack([ranks, columns[:, order]]).T.tolist()
    return rows


def rank_participants(state: LedgerState) -> list[list[int]]:
    """Return rank, index, executed and audited steps, by descending work and then by index."""
    columns = count_steps(state)
    return _rank_columns(columns[:, ~np.isin(columns[0], list_convicted_indexes(state))])


def rank_teams(state: LedgerState, key_rows: list[list[int]]) -> list[rankings.TeamRanking]:
    """Letter case does not matter. A team has the spelling of its best key."""
    names: dict[str, str] = {}
    totals: dict[str, list[int]] = {}
    profiles = state.registry.profiles
    for _, index, executed_count, audited_count in key_rows:
        if (item := profiles.get(ParticipantIndex(index))) and (team := item.public_profile.team):
            names.setdefault(key := team.casefold(), team)
            counts = totals.get(key, (len(totals), 0, 0, 0))
            totals[key] = [
                counts[0],
                counts[1] + 1,
                counts[2] + executed_count,
                counts[3] + audited_count,
            ]
    ordered_names = list(names.values())
    rows = _rank_columns(np.array(list(totals.values()), np.int64).reshape(-1, 4).T)
    return [rankings.TeamRanking(rank, ordered_names[i], *counts) for rank, i, *counts in rows]


class RankingService:
    def __init__(self, applier: Applier) -> None:
        self._applier = applier
        self._state = applier.state
        self._version: object = None
        self._key_rows: list[list[int]] = []
        self._teams: list[rankings.TeamRanking] | None = None
        applier.entry_listeners.append(self._observe_entry)

    def bind_endpoints(self, service: Service) -> None:
        service.bind(rankings.LIST_RANKINGS, self.list_rankings)
        service.bind(rankings.LIST_TEAMS, self.list_teams)

    async def list_rankings(self, request: PageRead) -> rankings.RankingsReply:
        await self._prepare_read(request)
        page, items = self._key_rows[request.offset : request.offset + request.max_count], []
        for rank, number, *counts in page:
            index = ParticipantIndex(number)
            profile = self._state.registry.get_profile_state(index).public_profile
            items.append(
                rankings.Ranking(rank, index, counts[0], counts[1], profile.name, profile.team)
            )
        return rankings.RankingsReply(self._state.position, len(self._key_rows), tuple(items))

    async def list_teams(self, request: PageRead) -> rankings.TeamsReply:
        await self._prepare_read(request)
        if self._teams is None:
            self._teams = rank_teams(self._state, self._key_rows)
        page = self._teams[request.offset : request.offset + request.max_count]
        return rankings.TeamsReply(self._state.position, len(self._teams), tuple(page))

    async def _prepare_read(self, request: PageRead) -> None:
        await self._applier.prepare_read(request)
        state = self._state
        counts = (
            len(state.advisories),
            len(state.orders),
            sum(map(len, state.related.verdicts.values())),
        )
        if (version := (state.final_round, counts, *state.convictions)) != self._version:
            self._version, self._key_rows, self._teams = version, rank_participants(state), None

    def _observe_entry(self, outcome: Outcome) -> None:
        if isinstance(outcome.command, RecordProfile):
            self._teams = None
