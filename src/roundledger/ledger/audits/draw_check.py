"""Checks the logged draws of a version 2 ledger against the secrets that it reveals later."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from functools import partial

from roundledger.ledger.audits.dealer import Dealer
from roundledger.ledger.audits.draws import check_draw_inputs, find_draw_target, needs_seal_sample
from roundledger.ledger.state import LedgerState, RejectedCommandError, Round
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.beacon import hash_beacon_value
from roundledger.protocol.digests import Digest
from roundledger.protocol.draws import SECRET_KINDS, DrawAudits
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.identifiers import RoundNumber


class _UnrevealedSecretError(Exception):
    """The round is not final, or the owner replaced its beacon chain."""


class RevealedBeacon:
    """`values` need no trust: one is used only if it extends the state's chain.

    They are read only as far as a draw needs, so that no number of false ones hides a true one.
    """

    def __init__(self, state: LedgerState, values: Iterable[Digest]) -> None:
        self._state = state
        self._unread_values = iter(values)
        self._successors: dict[Digest, Digest] = {}

    def get_value(self, position: int) -> Digest:
        value = self._state.audits.beacon_value
        for _ in range(position - self._state.audits.beacon_position):
            while value not in self._successors:
                if (candidate := next(self._unread_values, None)) is None:
                    raise _UnrevealedSecretError
                self._successors[hash_beacon_value(candidate)] = candidate
            value = self._successors[value]
        return value


class DrawChecker:
    def __init__(self, state: LedgerState, get_beacon_value: Callable[[int], Digest]) -> None:
        self.checked_count = 0
        # By round number: the draws whose secret was never revealed.
        self.unchecked_counts: Counter[int] = Counter()
        self._state = state
        self._dealer = Dealer(state, get_beacon_value)

    def check_draws(self, command: DrawAudits) -> None:
        """Call before the state applies `command`."""
        try:
            check_draw_inputs(self._state, command)
        except RejectedCommandError:
            return
        for round_number, subject, logged, compute_expected in self._iterate_results(command):
            try:
                if logged != compute_expected():
                    raise VerificationError(f"{subject} does not follow from the beacon")
                self.checked_count += 1
            except _UnrevealedSecretError:
                self.unchecked_counts[round_number] += 1

    def _iterate_results(
        self, command: DrawAudits
    ) -> Iterator[tuple[RoundNumber, str, object, Callable[[], object]]]:
        state, dealer = self._state, self._dealer
        samples = (item for item in command.selections if item.reason is AuditReason.SAMPLE)
        sampled_rounds = {item.contribution_id: item.round_number for item in samples}
        for number, round_ in state.rounds.items():
            for item in map(round_.get_contribution, round_.audits.undrawn_hosts):
                if (key := item.contribution_id) < command.next_undrawn_id:
                    draw_sample = partial(dealer.is_sampled, round_, item)
                    yield (
                        number,
                        f"the sample draw of contribution {key}",
                        key in sampled_rounds,
                        draw_sample,
                    )
            sampled_ids = [key for key, value in sampled_rounds.items() if value == number]
            if sampled_ids and needs_seal_sample(round_):
                yield (
                    number,
                    f"the sample of round {number}",
                    sampled_ids,
                    partial(self._draw_ids, round_),
                )
        for repeat in command.repeats:
            if target := find_draw_target(state, repeat):
                key, draw_repeat = repeat.contribution_id, partial(dealer.is_repeated, target)
                number = target.header.slot.round_number
                yield (
                    number,
                    f"the repeat draw of contribution {key}",
                    repeat.is_repeated,
                    draw_repeat,
                )
        if command.block_seed:
            yield (
                state.last_opened_round,
                "block_seed",
                command.block_seed,
                dealer.compute_block_seed,
            )
        for draw in command.draws:
            if draw.kind in SECRET_KINDS and (target := find_draw_target(state, draw)):
                subject = f"the auditor of contribution {draw.contribution_id}"
                yield draw.round_number, subject, draw, partial(dealer.draw_auditors, target)

    def _draw_ids(self, round_: Round) -> list[int]:
        return [self._dealer.draw_seal_sample(round_).contribution_id]
