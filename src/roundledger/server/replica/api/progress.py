"""Tokens, the learning rate and rankings, from the ledger's counters. Nobody signs them."""

import numpy as np

from roundledger.ledger.state import LedgerState
from roundledger.protocol.api.browsing import PageRead
from roundledger.protocol.api.rankings import LIST_RANKINGS, Ranking, RankingsReply
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.progress import TrainingProgress, count_step_tokens, get_local_steps
from roundledger.protocol.rpc import Service
from roundledger.protocol.schedule import FULL_RATE_PPM, compute_rate_ppm
from roundledger.server.replica.state.applier import Applier


def summarize_training(state: LedgerState) -> TrainingProgress:
    manifest, final = state.manifest, state.final_commit
    commits = [item.commit for item in state.rounds.values() if item.commit]
    commits = [item for item in commits if item.round_number <= state.head_round]
    step_count = manifest.initial_step_count + state.final_step_count
    step_count += sum(item.contribution_count > 0 for item in commits)
    recipe = manifest.recipe.append_schedules(state.list_schedules(state.head_round + 1))
    rate = compute_rate_ppm(recipe.schedules, step_count + 1) / FULL_RATE_PPM
    step_tokens, tokens_per_second = count_step_tokens(recipe), None
    if step_tokens and final and commits and commits[-1].committed_ms > final.committed_ms:
        local_step_count = sum(
            item.contribution_count
            * get_local_steps(recipe, state.training_amendments, item.round_number)
            for item in commits
        )
        duration_ms = commits[-1].committed_ms - final.committed_ms
        tokens_per_second = 1000 * step_tokens * local_step_count / duration_ms
    return TrainingProgress(
        step_count,
        rate / 2**recipe.optimizer.rate_shift,
        step_tokens and step_tokens * state.lineage_local_step_count,
        tokens_per_second,
    )


def rank_participants(state: LedgerState) -> list[list[int]]:
    """Return the fields of each `Ranking`, by descending work and then by index."""
    records = state.table.participants
    records = records[~records["is_convicted"]]
    executed, audited = records["executed_step_count"], records["audited_step_count"]
    for item in state.advisories:  # `records` is a copy.
        executed[records["participant_index"] == item.executor_index] -= get_local_steps(
            state.manifest.recipe, state.training_amendments, item.slot.round_number
        )
    totals = executed + audited
    order = np.lexsort((records["participant_index"], -totals))[: np.count_nonzero(totals)]
    ranks = 1 + np.searchsorted(-totals[order], -totals[order])
    columns = ranks, records["participant_index"][order], executed[order], audited[order]
    rows: list[list[int]] = np.stack(columns, axis=1).tolist()
    return rows


class RankingService:
    def __init__(self, applier: Applier) -> None:
        self._applier = applier
        self._key: object = None
        self._rows: list[list[int]] = []

    def bind_endpoints(self, service: Service) -> None:
        service.bind(LIST_RANKINGS, self.list_rankings)

    async def list_rankings(self, request: PageRead) -> RankingsReply:
        await self._applier.prepare_read(request)
        state = self._applier.state
        if (key := (state.final_round, len(state.advisories), *state.convictions)) != self._key:
            self._key, self._rows = key, rank_participants(state)
        rankings = tuple(
            Ranking(rank, ParticipantIndex(index), executed_count, audited_count)
            for rank, index, executed_count, audited_count in self._rows[
                request.offset : request.offset + request.max_count
            ]
        )
        return RankingsReply(state.position, len(self._rows), rankings)
