"""Turns games and re-executions into verdicts. Whichever has a result first decides."""

import asyncio
import logging
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field

from roundledger.client.calls.reader import Reader
from roundledger.client.execution.reference import fetch_base_weights
from roundledger.concurrency import get_monotonic_ms, retry_until_success, wait_for_event
from roundledger.ledger.audits.hooks import has_pending_audit
from roundledger.ledger.authentication import iterate_signed_statements
from roundledger.ledger.disputes import (
    list_challenges,
    list_convictions,
    list_header_records,
    needs_reexecution,
)
from roundledger.ledger.games import find_open_game
from roundledger.ledger.state import Dispute
from roundledger.ledger.suspicions import build_untried_command
from roundledger.ledger.takedowns import has_removed_data, may_read_removed_data
from roundledger.protocol.audits import SlotResult, get_claimed_result
from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.entries import (
    Command,
    PresumeFakes,
    RecordEquivocation,
    RecordVariation,
    RecordVerdict,
)
from roundledger.protocol.errors import CorruptMemoryError, RoundledgerError, VerificationError
from roundledger.protocol.evidence import EquivocationProof, FraudProof, Verdict
from roundledger.protocol.games import RecordGame
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.signatures import verify_signature
from roundledger.server.follower import LedgerFollower
from roundledger.server.node import NodeContext
from roundledger.server.referee.bisector import Bisector, build_result
from roundledger.server.referee.cases import Case
from roundledger.server.referee.confirmer import Confirmer
from roundledger.server.referee.conviction_guard import ConvictionGuard
from roundledger.server.referee.evaluator import Evaluator, NoResultError
from roundledger.server.referee.exchanges import ExchangeRouter
from roundledger.server.referee.second_opinions import list_reproducing_referees
from roundledger.server.referee.settings import RefereeSettings
from roundledger.server.referee.struck_work import is_neutralized
from roundledger.server.waiting import ChangeNotifier
from roundledger.training.execution import ExecutionFailedError
from roundledger.training.registry import is_built_in

# The default of `RefereeSettings.prompt_game_ms`.
MAX_PROMPT_GAME_MS = 5_000
PROMPT_GAME_TIMEOUT_SHARE = 1 / 20
# A short hinted execution waits for its challenge for this multiple of `prompt_game_ms`.
CHALLENGE_PROMPT_FACTOR = 4
PROPOSAL_RETRY_MS = 50

logger = logging.getLogger(__name__)


@dataclass
class _GameProgress:
    prompt_until_ms: int = 0
    end_event: asyncio.Event = field(default_factory=asyncio.Event)
    fraud_proofs: tuple[FraudProof, ...] = ()
    exchange_count: int = 0
    # A re-execution has ended, and its verdict will carry the proofs.
    is_awaited: bool = False


class Judge:
    def __init__(
        self,
        context: NodeContext,
        settings: RefereeSettings,
        follower: LedgerFollower,
        evaluator: Evaluator,
        confirmer: Confirmer,
    ) -> None:
        self.router = ExchangeRouter(follower)
        self._bisector = Bisector(context.run, follower, self.router, evaluator, confirmer)
        self.guard = ConvictionGuard(context, evaluator)
        self.counts = Counter(games=0, aborted_games=0, verdicts=0)
        self._context = context
        self._run = context.run
        self._problems = context.problems
        self._follower = follower
        self._evaluator = evaluator
        self._prompt_ms = settings.prompt_game_ms
        self._conviction_lock = asyncio.Lock()
        # The keys that each permitted verdict convicts, until the ledger has answered it.
        self._proposed_convictions: list[set[ParticipantIndex]] = []
        self._games: dict[Header, _GameProgress] = {}
        # Notified at each entry, and at the start of each game.
        self._changes = ChangeNotifier()
        follower.entry_listeners.append(lambda _: self._changes.notify())
        follower.reset_listeners.append(self._changes.notify)

    async def play_game(self, dispute: Dispute) -> None:
        """Give the game's proofs to the verdict, or else log its result after the verdict."""
        header, follower = dispute.header, self._follower
        progress = _GameProgress(get_monotonic_ms() + self._compute_prompt_ms())
        if not find_open_game(follower.state, dispute.open_index):
            self._games[header] = progress
        self._changes.notify()
        try:
            summary, proofs = await self._bisector.obtain_result(dispute, progress.end_event.set)
            self.counts["games"] += 1
            self.counts["aborted_games"] += not proofs
            progress.fraud_proofs, progress.exchange_count = proofs, summary.exchange_count
            progress.end_event.set()
            # A proof cannot tell fraud from a result that varies, as a plug-in's can.
            if (
                is_built_in(self._run.manifest.recipe.program.name)
                and not progress.is_awaited
                and not find_open_game(follower.state, dispute.open_index)
                and not needs_reexecution(follower.state, header, proofs)
            ):
                signed_header = dispute.challenge.body.header
                try:
                    await self._propose_verdict(
                        Verdict(signed_header, proofs, None, summary.exchange_count)
                    )
                except RoundledgerError as error:
                    logger.warning("the re-execution decides, and not the game's proof: %s", error)
            while not (game := find_open_game(follower.state, dispute.open_index)):
                await self._changes.wait_for_change()
            await self.propose_command(RecordGame(build_result(game, summary, proofs)))
            await asyncio.Event().wait()
        finally:
            progress.end_event.set()  # A re-execution may be waiting for this game.
            if self._games.get(header) is progress:
                del self._games[header]

    async def settle_case(self, case: Case, *, is_hinted: bool = False) -> bool:
        """Re-execute the slot, propose what follows, and return whether the header is correct."""
        header, prompt_until_ms = case.header.body, get_monotonic_ms() + self._compute_prompt_ms()
        obtain_results = self._evaluator.confirm_result if is_hinted else self._obtain_results
        try:
            result, *confirmations = await obtain_results(case)
            await self._check_other_referees(case, result)
        except NoResultError as error:
            await self._record_variation(case, error)
            return False
        # After a short execution a hint gains little, and must not cost the fraud proof.
        is_prompt = not is_hinted or get_monotonic_ms() < prompt_until_ms
        if is_hinted and is_prompt:
            timeout_ms = CHALLENGE_PROMPT_FACTOR * self._compute_prompt_ms()
            await self._changes.wait_until(lambda: not self._awaits_game(header), timeout_ms)
        progress = self._games.get(header) or _GameProgress()
        progress.is_awaited = True
        if is_prompt and header in self._games:
            await wait_for_event(progress.end_event, progress.prompt_until_ms - get_monotonic_ms())
        if any(confirmation != result for confirmation in confirmations):
            raise VerificationError("a confirmed result changed in this machine's memory")
        self.guard.record_result(self._follower.state, case, result)
        correct_parties = self._list_correct_parties(header, result)
        # No proof exists against a party with the true result, unless the program has a defect.
        proofs = tuple(
            proof for proof in progress.fraud_proofs if proof.party_index not in correct_parties
        )
        await self._propose_verdict(Verdict(case.header, proofs, result, progress.exchange_count))
        return result == get_claimed_result(header)

    async def _check_other_referees(self, case: Case, result: SlotResult) -> None:
        """Raise `NoResultError` if another machine reproduces a result that `result` disproves."""
        checked_results = [result]
        program_name, header, slot = (
            self._run.manifest.recipe.program.name,
            case.header.body,
            case.slot,
        )
        while not is_built_in(program_name):  # A further challenge can arrive meanwhile.
            state = self._follower.state
            signed = get_claimed_result(header), *(i.result for i in list_challenges(state, header))
            unchecked = [i for i in dict.fromkeys(signed) if i not in checked_results]
            if not unchecked:
                return
            round_ms = state.policy.round_ms
            if names := await list_reproducing_referees(self._context, case, unchecked, round_ms):
                raise NoResultError(
                    f"{names[0]} reproduces a result for the slot of host {slot.host_index} in "
                    f"round {slot.round_number}, and this referee does not: compare their "
                    f"installations of program {program_name!r}"
                )
            checked_results += unchecked

    def _awaits_game(self, header: Header) -> bool:
        """Return whether a game about `header` can still start."""
        state = self._follower.state
        if header in self._games or (contribution := state.find_contribution(header)) is None:
            return False
        return bool(state.list_disputes(header)) or has_pending_audit(state, contribution)

    async def settle_suspicion(self, proof: EquivocationProof) -> None:
        """Convict the executor, unless the slot's result varies here too."""
        if not (stripe_weights := await self._fetch_base_weights(proof.first.body.slot)):
            await self.propose_command(build_untried_command(self._follower.state, proof))
            return
        case = Case(proof.first, stripe_weights)
        try:
            await self._evaluator.confirm_result(case)
        except NoResultError as error:
            await self._record_variation(case, error)
            return
        await self.propose_command(RecordEquivocation(proof))

    async def _fetch_base_weights(self, slot: Slot) -> tuple[Digest, ...] | None:
        """Return None if nobody can execute `slot`, as when its round never had that base."""
        state, reader = self._follower.state, Reader(self._evaluator.downloader.session)
        if has_removed_data(state, slot):
            return None
        if slot.round_number > state.final_round:
            round_ = state.rounds.get(slot.round_number)
            return round_.stripe_weights.get(slot.base_digest) if round_ else None
        reader.session.observe_position(state.position)
        reply = await reader.fetch_round(slot.round_number)
        is_filled = any(item.body.slot == slot for item in reply.headers)
        may_lack_data = may_read_removed_data(state, slot.round_number)
        if reply.summary.base_digest != slot.base_digest or (may_lack_data and not is_filled):
            return None
        return await fetch_base_weights(reader, self._run.manifest, reply)

    def _compute_prompt_ms(self) -> int:
        if self._prompt_ms is not None:
            return self._prompt_ms
        default_ms = round(PROMPT_GAME_TIMEOUT_SHARE * self._follower.state.policy.move_timeout_ms)
        return min(default_ms, MAX_PROMPT_GAME_MS)

    async def _obtain_results(self, case: Case) -> list[SlotResult]:
        """Return at least two equal results that share no memory."""
        expected_result = self._find_expected_result(case.header.body)
        if expected_result and not self._count_convictions(
            Verdict(case.header, (), expected_result)
        ):
            # Its signer's own execution confirms a result that convicts nobody.
            with suppress(ExecutionFailedError):  # The trials below tell whose fault it is.
                result = await self._execute_once(case)
                verdict = Verdict(case.header, (), result)
                is_expected = result == expected_result and (
                    result == get_claimed_result(case.header.body)
                    or result == self._find_expected_result(case.header.body)
                )
                if is_expected and not self._count_convictions(verdict):
                    return [result, expected_result]
        return await self._evaluator.confirm_result(case)

    async def _execute_once(self, case: Case) -> SlotResult:
        state = self._follower.state
        records = list_header_records(state, case.header.body)
        is_struck = any(item.strike_index and item.finding is None for item in records)
        round_ = state.rounds.get(case.slot.round_number)
        is_overdue = (
            round_ is not None
            and round_.window_start_ms is not None
            and round_.window_start_ms + state.get_window_ms(round_) <= state.time_ms
        )
        if is_struck or is_overdue or state.list_disputes(case.header.body):
            return await self._evaluator.check_urgent_case(case)
        execution = await self._evaluator.execute_slot(
            case.slot, case.stripe_weights, case.named_digest
        )
        return execution.compute_result(self._run.run_id, case.slot)

    def _find_expected_result(self, header: Header) -> SlotResult | None:
        """Return the signed result that a re-execution probably gives, if it may confirm one.

        A challenger's counts only if the ledger already treats `header` as a fake in every way.
        """
        if not self._is_suspect(header):
            return get_claimed_result(header)
        state = self._follower.state
        records = list_header_records(state, header)
        if not (is_built_in(self._run.manifest.recipe.program.name) and records) or not all(
            is_neutralized(state, item) for item in records
        ):
            return None
        results = {item.result for item in list_challenges(state, header)}
        return results.pop() if len(results) == 1 else None

    def _is_suspect(self, header: Header) -> bool:
        """Work that an auditor has passed is probably correct, so one execution settles it."""
        state = self._follower.state
        has_pass = any(item.is_reexecuted for item in list_header_records(state, header))
        index = header.executor_index
        return (index in state.convictions or state.audits.is_on_probation(index)) and not has_pass

    def _list_correct_parties(self, header: Header, result: SlotResult) -> list[int]:
        challenges = [item.challenge.body for item in self._follower.state.list_disputes(header)]
        results = {challenge.challenger_index: challenge.result for challenge in challenges}
        results[header.executor_index] = get_claimed_result(header)
        return [index for index, signed_result in results.items() if signed_result == result]

    def _count_convictions(self, verdict: Verdict) -> int:
        return len(list_convictions(self._follower.state, RecordVerdict(verdict)))

    async def _record_variation(self, case: Case, error: NoResultError) -> None:
        await self.guard.permit_convictions(self._follower.state, 0)
        self._problems.report_problem("varying_result", f"{error}; the slot is struck")
        await self.propose_command(RecordVariation(case.header))

    async def _propose_verdict(self, verdict: Verdict) -> None:
        claimed_result = get_claimed_result(verdict.header.body)
        if verdict.reexecution == claimed_result and not self._count_convictions(verdict):
            await self.propose_command(RecordVerdict(verdict))
            return
        # One permit at a time, so that the guard counts the convictions of all earlier verdicts.
        async with self._conviction_lock:
            state, command = self._follower.state, RecordVerdict(verdict)
            indexes = {item.participant_index for item in list_convictions(state, command)}
            unlogged = indexes.union(*self._proposed_convictions).difference(state.convictions)
            await self.guard.permit_convictions(state, len(unlogged) if indexes else 0)
            self._proposed_convictions.append(indexes)
        try:
            await self.propose_command(command)
        finally:
            self._proposed_convictions.remove(indexes)

    async def propose_command(
        self,
        command: RecordVerdict | RecordGame | RecordVariation | RecordEquivocation | PresumeFakes,
    ) -> None:
        """Retry through a failover, which must not cost another execution."""
        reply = await retry_until_success(
            lambda: self._follower.propose(command),
            UnavailableError,
            PROPOSAL_RETRY_MS,
            lambda *_: self._verify_signatures(command),
        )
        if reply.rejection is None:
            self.counts["verdicts"] += not isinstance(command, RecordGame)
        else:
            logger.info("the ledger rejected a verdict: %s", reply.rejection)

    def _verify_signatures(self, command: Command) -> None:
        """The leader answers `unavailable` to a damaged `command` at every retry."""
        try:
            for signed, signer_index in iterate_signed_statements(command):
                if signer := self._follower.state.participants.get(signer_index):
                    verify_signature(self._run.run_id, signed, signer.public_key)
        except VerificationError as error:
            raise CorruptMemoryError(f"a {type(command).__name__} is damaged: {error}") from error
