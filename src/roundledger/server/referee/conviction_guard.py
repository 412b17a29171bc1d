"""Makes the referee doubt its own program before it convicts many keys."""

import asyncio
import math

from roundledger.client.reader import Reader
from roundledger.client.reference import (
    MAX_REFERENCE_COUNT,
    Reference,
    ReferenceMismatchError,
    shuffle_by_executor,
    verify_against_references,
)
from roundledger.concurrency import get_monotonic_ms
from roundledger.ledger.audits.lifecycle import PHASE_RULES
from roundledger.ledger.state import LedgerState
from roundledger.protocol.audits import get_claimed_result
from roundledger.protocol.history import Offence
from roundledger.server.node import NodeContext
from roundledger.server.referee.evaluator import Evaluator
from roundledger.training.registry import is_built_in

MASS_CONVICTION_SHARE = 1 / 4
MIN_MASS_CONVICTION_COUNT = 5
NO_MATCH_MESSAGE = (
    "convictions wait, because this machine has reproduced no volunteer's result yet; check the "
    "releases of the program's dependencies. If they are right, start an auditor"
)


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
        self._is_release_known = self._is_built_in = is_built_in(manifest.recipe.program.name)
        self._random = context.random
        self._reproduced: Reference | None = None
        # Whether a case has had a single result, and whether any signed result was reproduced.
        self.has_result = self._has_match = False
        self._check_lock = asyncio.Lock()
        self._checked_ms = -math.inf
        self._check_failure: str | None = None

    def record_match(self, reference: Reference) -> None:
        """Count a reproduced header or challenge as a passed check, but not for a plug-in.

        One challenger with this machine's wrong dependency could otherwise convict every host.
        It counts there only before the first final round, when no other reference may exist.
        """
        self._has_match = True
        if self._is_built_in:
            self._reproduced = reference
            self._record_check(None)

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
                if get_monotonic_ms() >= self._checked_ms + state.policy.round_ms:
                    await self._check_references(state)
            if self._check_failure:
                raise ReferenceMismatchError(self._check_failure)

    def update_problems(self, state: LedgerState) -> None:
        if not (self._check_failure or _count_recent_convictions(state)):
            self._problems.clear_problem("mass_conviction")

    async def _check_references(self, state: LedgerState) -> None:
        run, evaluator, reproduced = self._run, self._evaluator, self._reproduced
        reader, fallbacks = Reader(evaluator.downloader.session), self._draw_fallbacks(state)
        failure = self._check_failure  # The lack of a reference does not end a mismatch.
        is_before_finality = not (self._is_built_in or state.final_round)
        try:
            if await verify_against_references(
                run,
                reader,
                state.final_round,
                evaluator.execute_slot,
                fallbacks,
                is_referee=True,
                needs_evidence=failure is not None or is_before_finality,
            ):
                # A wrong release may match in the first rounds only.
                self._is_release_known, failure = not is_before_finality, None
                self._has_match = True
            elif is_before_finality and self.has_result:
                failure = None if self._has_match else NO_MATCH_MESSAGE
        except ReferenceMismatchError as error:
            failure = f"convictions wait, because {error}"
        if self._reproduced is reproduced:  # Otherwise a match has passed the check meanwhile.
            self._record_check(failure)

    def _draw_fallbacks(self, state: LedgerState) -> list[Reference]:
        """A dispute holds finality, so no honest contribution may ever become final."""
        # An open dispute may contradict every auditor, so a pass counts here even then.
        headers = (
            contribution.header
            for round_ in state.rounds.values()
            for contribution in round_.contributions.values()
            if self._is_built_in or PHASE_RULES[contribution.audits.phase].is_verified
        )
        references = [
            Reference(header.slot, state.get_stripe_weights(header), get_claimed_result(header))
            for header in shuffle_by_executor(headers, self._random)[:MAX_REFERENCE_COUNT]
        ]
        # The weights of an abandoned base are deleted once its round is final.
        if self._reproduced and self._reproduced.slot.round_number > state.final_round:
            references.insert(0, self._reproduced)
        return references

    def _record_check(self, failure: str | None) -> None:
        self._check_failure = failure
        self._checked_ms = get_monotonic_ms()
        if failure:
            self._problems.report_problem("program_mismatch", failure)
        else:
            self._problems.clear_problem("program_mismatch")
