"""Makes the referee doubt its own program before it convicts many keys."""

import asyncio
import math
from collections.abc import Iterable, Sequence

from roundledger.client.calls.reader import Reader
from roundledger.client.execution.reference import (
    MAX_REFERENCE_COUNT,
    MAX_SEARCHED_ROUNDS,
    Reference,
    ReferenceMismatchError,
    fetch_base_weights,
    shuffle_by_executor,
    verify_against_references,
)
from roundledger.concurrency import get_monotonic_ms
from roundledger.ledger.audits.lifecycle import PHASE_RULES
from roundledger.ledger.state import LedgerState
from roundledger.ledger.takedowns import has_removed_data
from roundledger.protocol.audits import SlotResult, get_claimed_result
from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import DIGEST_BYTES, Digest
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.history import Offence
from roundledger.protocol.orders import ConfirmReferee, Order, RefereeInstance
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.server.node import NodeContext
from roundledger.server.referee.cases import Case
from roundledger.server.referee.evaluator import Evaluator
from roundledger.training.execution import Execution
from roundledger.training.registry import is_built_in

MASS_CONVICTION_SHARE = 1 / 4
MIN_MASS_CONVICTION_COUNT = 5
NO_MATCH_MESSAGE = (
    "convictions wait, because this machine has reproduced no volunteer's result yet; check the "
    "releases of the program's dependencies. If they are right, start an auditor, or run "
    "`roundledger confirm-referee`"
)
NON_FINAL_MISMATCH_MESSAGE = (
    "convictions wait, because this machine does not reproduce contributions that auditors have "
    "passed; check the releases of the program's dependencies. If they are right, run "
    "`roundledger confirm-referee`"
)


def _count_recent_convictions(state: LedgerState) -> int:
    audits = state.audits
    on_probation = (audits.pardons[i][-1] for i in audits.pardons if audits.is_on_probation(i))
    return sum(
        conviction.offence is not Offence.EQUIVOCATION
        and conviction.slot.round_number > state.last_opened_round - state.policy.history_bound
        for conviction in (*state.convictions.values(), *(i.conviction for i in on_probation))
    )


def _get_threshold(state: LedgerState) -> float:
    return max(MIN_MASS_CONVICTION_COUNT, MASS_CONVICTION_SHARE * len(state.participants))


def _matches_challenge(state: LedgerState, case: Case, result: SlotResult) -> bool:
    disputes = state.list_disputes(case.header.body)
    return any(item.challenge.body.result == result for item in disputes)


class ConvictionGuard:
    def __init__(self, context: NodeContext, evaluator: Evaluator) -> None:
        manifest = context.run.manifest
        self._run = context.run
        self._problems = context.problems
        self._evaluator = evaluator
        # No manifest pins a plug-in's dependencies, and version 1 does not pin its release.
        self._is_release_known = self._is_built_in = is_built_in(manifest.recipe.program.name)
        self._random = context.random
        # The order that the owner must sign. No other process has its `instance_id`.
        self.confirmation = ConfirmReferee(
            RefereeInstance(
                instance_id=context.random.randbytes(DIGEST_BYTES), referee_index=context.node_index
            )
        )
        self._is_confirmed = False
        self._reproduced: Reference | None = None
        # Whether any case has had a single result, and the results of those that are still open.
        self._has_result = False
        self._results: dict[Case, SlotResult] = {}
        # The ledger's `final_round` when this machine last reproduced a signed result.
        self._final_round_at_match: int | None = None
        # The references of the checks that have failed in succession.
        self._tried_slots: set[Slot] = set()
        self._check_lock = asyncio.Lock()
        self._checked_ms = -math.inf
        self._check_failure: str | None = None

    @property
    def has_mismatch(self) -> bool:
        return self._check_failure is not None

    def record_result(self, state: LedgerState, case: Case, result: SlotResult) -> None:
        """Count a reproduced header or challenge as a passed check, but not for a plug-in.

        One challenger with this machine's wrong dependency could otherwise convict every host.
        It counts there only if no other reference exists.
        """
        self._has_result, self._results[case] = True, result
        is_correct = result == get_claimed_result(case.header.body)
        if is_correct or _matches_challenge(state, case, result):
            self._final_round_at_match = state.final_round
            if self._is_built_in:
                self._reproduced = Reference(
                    case.slot, case.stripe_weights, result, case.named_digest
                )
                # A routine audit must not postpone the check before a later mass conviction.
                if self._check_failure or not is_correct:
                    self._record_check(None)

    def update_results(self, state: LedgerState, open_cases: Iterable[Case]) -> None:
        """A waiting case is not executed again, but a later challenge can match its result."""
        results, self._results = self._results, {}
        for case in filter(results.__contains__, open_cases):
            self.record_result(state, case, results[case])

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
                    await self._check_installation(state)
            if self._check_failure:
                raise ReferenceMismatchError(self._check_failure)

    def observe_state(self, state: LedgerState) -> None:
        if not (self._check_failure or _count_recent_convictions(state)):
            self._problems.clear_problem("mass_conviction")
        if not self._is_confirmed and self.find_confirmation(state):
            self._is_confirmed = True
            self._record_check(None)
            self._checked_ms = -math.inf

    def find_confirmation(self, state: LedgerState) -> Order | None:
        """Return the owner's latest order that confirms this process's installation."""
        orders = (item.body for item in reversed(state.orders))
        return next((order for order in orders if order.action == self.confirmation), None)

    async def _check_installation(self, state: LedgerState) -> None:
        """After the owner's confirmation, only a fault of this machine remains to be excluded."""
        if not self._is_confirmed:
            await self._check_references(state)
            return
        try:
            await self._evaluator.run_self_test()
        except VerificationError as error:
            self._record_check(f"convictions wait, because {error}")
        else:
            self._is_release_known = True
            self._record_check(None)

    async def _check_references(self, state: LedgerState) -> None:
        reproduced, executed_slots = self._reproduced, set[Slot]()
        try:
            failure = await self._find_failure(state, executed_slots)
            if failure and await self._reproduce_unverified_header(state, executed_slots):
                failure, self._final_round_at_match = None, state.final_round
        except NotFoundError as error:  # The caller would take it for the loss of its own inputs.
            raise UnavailableError(f"a reference is unavailable: {error}") from error
        # A match has passed the check meanwhile, or the owner's order has replaced it.
        if self._reproduced is not reproduced or self._is_confirmed:
            return
        self._tried_slots |= executed_slots
        self._record_check(failure)
        if not (failure or self._has_match(state)):  # No conviction may rely on this check.
            self._checked_ms = -math.inf

    async def _find_failure(self, state: LedgerState, executed_slots: set[Slot]) -> str | None:
        """Add each reference that it executes to `executed_slots`."""
        evaluator, final_round = self._evaluator, state.final_round

        async def execute_slot(
            slot: Slot, stripe_weights: tuple[Digest, ...], named_digest: Digest | None
        ) -> Execution:
            executed_slots.add(slot)
            return await evaluator.execute_slot(slot, stripe_weights, named_digest)

        try:
            is_reproduced = await verify_against_references(
                self._run,
                evaluator.resources.program,
                Reader(evaluator.downloader.session),
                final_round,
                execute_slot,
                fallbacks := self._draw_fallbacks(state),
                is_referee=True,
                tried_slots=self._tried_slots,
            )
        except ReferenceMismatchError as error:
            return f"convictions wait, because {error}"
        if is_reproduced:
            # A wrong release may match in the first rounds only.
            self._is_release_known = self._is_built_in or final_round > 0
            self._final_round_at_match = state.final_round
            return None
        if final_round and fallbacks and not self._is_built_in:
            return NON_FINAL_MISMATCH_MESSAGE
        # The lack of a reference does not end a mismatch.
        if self._has_result and self._check_failure in (None, NO_MATCH_MESSAGE):
            return None if self._has_match(state) else NO_MATCH_MESSAGE
        return self._check_failure

    async def _reproduce_unverified_header(
        self, state: LedgerState, executed_slots: set[Slot]
    ) -> bool:
        for slot, stripe_weights, result, digest in await self._draw_unverified_headers(state):
            executed_slots.add(slot)
            execution = await self._evaluator.execute_slot(slot, stripe_weights, digest)
            if execution.compute_result(self._run.run_id, slot) == result:
                return True
        return False

    async def _draw_unverified_headers(self, state: LedgerState) -> list[Reference]:
        """Return contributions with voided passes, from the latest final round that had passes.

        A recheck would make them references, but waiting fakes can occupy every recheck. A built-in
        program without a non-final round gets no new evidence, so any final contribution counts.
        """
        reader = Reader(self._evaluator.downloader.session)
        settled_slots = {item.slot for item in state.advisories}
        numbers: Sequence[int] = range(state.final_round, 0, -1)
        if allows_any := self._is_built_in and not state.rounds:
            numbers = self._random.sample(numbers, min(len(numbers), MAX_SEARCHED_ROUNDS))
        for round_number in numbers[:MAX_SEARCHED_ROUNDS]:
            reply = await reader.fetch_round(round_number)
            verified_hosts = set(() if allows_any else reply.reexecuted_hosts)
            passed_hosts = verified_hosts.union(reply.voided_hosts)
            headers = [
                header
                for header, slot in ((item, item.body.slot) for item in reply.headers)
                if (allows_any or slot.host_index in passed_hosts)
                and not (slot in settled_slots or has_removed_data(state, slot))
            ]
            if headers:
                unverified = (i for i in headers if i.body.slot.host_index not in verified_hosts)
                drawn = shuffle_by_executor(unverified, self._random)
                drawn.sort(key=lambda item: item.body.slot in self._tried_slots)
                stripe_weights = await fetch_base_weights(reader, self._run.manifest, reply)
                return [
                    Reference.from_header(header, stripe_weights)
                    for header in drawn[:MAX_REFERENCE_COUNT]
                ]
        return []

    def _has_match(self, state: LedgerState) -> bool:
        """A plug-in's match expires, because a wrong release may match in early rounds only."""
        return self._reproduced is not None or self._final_round_at_match == state.final_round

    def _draw_fallbacks(self, state: LedgerState) -> list[Reference]:
        """A dispute holds finality, so no honest contribution may ever become final."""
        # An open dispute may contradict every auditor, so a pass counts here even then.
        headers = (
            contribution.signed_header
            for round_ in state.rounds.values()
            for contribution in round_.iterate_contributions()
            if self._is_built_in or PHASE_RULES[contribution.audits.phase].is_verified
        )
        references = [
            Reference.from_header(header, state.get_stripe_weights(header.body))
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
            self._tried_slots = set()
            self._problems.clear_problem("program_mismatch")
