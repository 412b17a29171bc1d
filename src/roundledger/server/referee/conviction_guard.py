"""Makes the referee doubt its own program before it convicts many keys."""

import asyncio
import math

from roundledger.client.reader import Reader
from roundledger.client.reference import ReferenceMismatchError, verify_against_references
from roundledger.concurrency import get_monotonic_ms
from roundledger.ledger.state import LedgerState
from roundledger.protocol.history import Offence
from roundledger.server.node import NodeContext
from roundledger.server.referee.evaluator import Evaluator
from roundledger.training.registry import is_built_in

MASS_CONVICTION_SHARE = 1 / 4
MIN_MASS_CONVICTION_COUNT = 5


def _count_recent_convictions(state: LedgerState) -> int:
    return sum(
        conviction.offence is not Offence.EQUIVOCATION
        and conviction.slot.round_number > state.last_opened_round - state.policy.history_bound
        for conviction in state.convictions.values()
    )


def _get_threshold(state: LedgerState) -> float:
    return max(MIN_MASS_CONVICTION_COUNT, MASS_CONVICTION_SHARE * len(state.participants))


class ConvictionGuard:
    def __init__(self, context: NodeContext, evaluator: Evaluator) -> None:
        manifest = context.run.manifest
        self._run = context.run
        self._problems = context.problems
        self._evaluator = evaluator
        # No manifest pins a plug-in's dependencies, and version 1 does not pin its release.
        self._is_release_known = is_built_in(manifest.recipe.program.name)
        self._check_lock = asyncio.Lock()
        self._check_expiry_ms = -math.inf
        self._check_failure: str | None = None

    async def permit_convictions(self, state: LedgerState, new_count: int) -> None:
        """Raise `ReferenceMismatchError` while this machine is in doubt and fails the check."""
        count = _count_recent_convictions(state) + new_count
        if is_mass_conviction := new_count and count >= _get_threshold(state):
            self._problems.report_problem(
                "mass_conviction",
                f"re-execution contradicts {count} of {len(state.participants)} keys within "
                f"{state.policy.history_bound} rounds; check that every machine has the same "
                f"release of program {self._run.manifest.recipe.program.name!r}",
            )
        if is_mass_conviction or not self._is_release_known or self._check_failure:
            async with self._check_lock:
                if get_monotonic_ms() >= self._check_expiry_ms:
                    await self._check_references(state.final_round)
            if self._check_failure:
                raise ReferenceMismatchError(self._check_failure)

    def update_problems(self, state: LedgerState) -> None:
        if not (self._check_failure or _count_recent_convictions(state)):
            self._problems.clear_problem("mass_conviction")

    async def _check_references(self, final_round: int) -> None:
        run, evaluator = self._run, self._evaluator
        reader = Reader(evaluator.downloader.session)
        try:
            if await verify_against_references(run, reader, final_round, evaluator.execute_slot):
                self._is_release_known = True
        except ReferenceMismatchError as error:
            self._check_failure = f"convictions wait, because {error}"
            self._problems.report_problem("program_mismatch", self._check_failure)
        else:
            self._check_failure = None
            self._problems.clear_problem("program_mismatch")
        self._check_expiry_ms = get_monotonic_ms() + run.manifest.policy.round_ms
