"""Tokens and the learning rate, from the ledger's counters. Nobody signs them."""

from roundledger.ledger.state import LedgerState
from roundledger.protocol.progress import TrainingProgress, count_step_tokens, get_local_steps
from roundledger.protocol.schedule import FULL_RATE_PPM, compute_rate_ppm

# In round lengths. After a longer wait of the current round, the last commits' rate is outdated.
MAX_WAIT_ROUND_COUNT = 2


def summarize_training(state: LedgerState, wait_ms: int) -> TrainingProgress:
    manifest, final = state.manifest, state.final_commit
    commits = [item.commit for item in state.rounds.values() if item.commit]
    commits = [item for item in commits if item.round_number <= state.head_round]
    step_count = manifest.initial_step_count + state.final_step_count
    step_count += sum(item.contribution_count > 0 for item in commits)
    recipe = manifest.recipe.append_schedules(state.list_schedules(state.head_round + 1))
    rate = compute_rate_ppm(recipe.schedules, step_count + 1) / FULL_RATE_PPM
    step_tokens, tokens_per_second = count_step_tokens(recipe), None
    is_stalled = wait_ms > MAX_WAIT_ROUND_COUNT * state.policy.round_ms
    has_duration = final and commits and commits[-1].committed_ms > final.committed_ms
    if step_tokens and final and has_duration and not is_stalled:
        local_step_count = sum(
            state.rounds[item.round_number].count_work()
            * get_local_steps(recipe, state.training_amendments, item.round_number)
            for item in commits
        )
        duration_ms = commits[-1].committed_ms - final.committed_ms
        tokens_per_second = 1000 * step_tokens * local_step_count / duration_ms
    newest = state.rounds.get(state.last_opened_round)
    return TrainingProgress(
        step_count,
        rate / 2**recipe.optimizer.rate_shift,
        step_tokens and step_tokens * state.lineage_local_step_count,
        tokens_per_second,
        len(newest.upper_level.host_indexes) if newest and newest.upper_level else None,
    )
