"""Checks the logged draws of a version 2 ledger against the secrets that it reveals later."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from itertools import compress, count
from operator import ne
from typing import NamedTuple

import numpy as np

from roundledger.ledger.audits.draw_generator import DrawGenerator, group_by_round
from roundledger.ledger.audits.draw_inputs import check_draw_inputs, compute_input_checksums
from roundledger.ledger.audits.draws import find_target_rows, list_decided_rows, needs_seal_sample
from roundledger.ledger.state import LedgerState, RejectedCommandError, Round
from roundledger.ledger.table.layout import MISSING, Integers, RowSet
from roundledger.ledger.table.storage import read_column
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.beacon import hash_beacon_value
from roundledger.protocol.digests import Digest
from roundledger.protocol.draws import SECRET_KINDS, Draw, DrawAudits, RepeatDraw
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


class _Results(NamedTuple):
    """Logged draws that need the secret of one round."""

    round_number: RoundNumber
    # Formatted with the id of the first contribution whose draw is wrong.
    subject: str
    rows: Integers
    logged: Sequence[object]
    compute_expected: Callable[[Integers], Sequence[object]]


class DrawChecker:
    def __init__(self, state: LedgerState, get_beacon_value: Callable[[int], Digest]) -> None:
        self.checked_count = 0
        # By round number: the draws whose secret was never revealed.
        self.unchecked_counts: Counter[int] = Counter()
        self._state = state
        self._generator = DrawGenerator(state, get_beacon_value)

    def check_draws(self, command: DrawAudits) -> None:
        """Call before the state applies `command`."""
        try:
            check_draw_inputs(self._state, command)
        except RejectedCommandError:
            return
        for round_number, subject, rows, logged, compute_expected in self._iterate_results(command):
            try:
                expected = compute_expected(rows)
            except _UnrevealedSecretError:
                self.unchecked_counts[round_number] += len(logged)
                continue
            if logged != expected:
                offset = next(compress(count(), map(ne, logged, expected)))
                subject = subject.format(self._state.table.first_id + rows[offset])
                raise VerificationError(f"{subject} does not follow from the beacon")
            self.checked_count += len(logged)

    def _iterate_results(self, command: DrawAudits) -> Iterator[_Results]:
        yield from self._iterate_samples(command)
        table, generator = self._state.table, self._generator
        if repeats := command.repeats:
            rows = table.find_rows(read_column(repeats, "contribution_id"))
            offsets = np.flatnonzero(rows != MISSING)
            rows[offsets[table.arrays.orders[RowSet.UNDRAWN_REPEAT.value, rows[offsets]] == 0]] = (
                MISSING
            )
            yield from self._group_results(
                "the repeat draw of contribution {}",
                self._reject_stale(rows, repeats),
                [item.is_repeated for item in repeats],
                lambda rows: generator.select_repeated(rows).tolist(),
            )
        if command.block_seed:
            yield _Results(
                self._state.last_opened_round,
                "block_seed",
                np.zeros(1, np.int64),
                [command.block_seed],
                lambda _: [generator.compute_block_seed()],
            )
        if draws := [draw for draw in command.draws if draw.kind in SECRET_KINDS]:
            rows = self._reject_stale(find_target_rows(table, draws), draws)
            subject = "the auditor of contribution {}"
            yield from self._group_results(subject, rows, draws, self._draw_auditors)

    def _iterate_samples(self, command: DrawAudits) -> Iterator[_Results]:
        table, generator = self._state.table, self._generator
        samples = (item for item in command.selections if item.reason is AuditReason.SAMPLE)
        sampled_rounds = {item.contribution_id: item.round_number for item in samples}
        if command.next_undrawn_id:
            rows = list_decided_rows(table, command)
            yield from self._group_results(
                "the sample draw of contribution {}",
                rows,
                [key in sampled_rounds for key in table.list_ids(rows)],
                lambda rows: generator.select_sampled(rows).tolist(),
            )
        for number, round_ in self._state.rounds.items() if sampled_rounds else ():
            sampled_ids = [key for key, value in sampled_rounds.items() if value == number]
            if sampled_ids and needs_seal_sample(round_):
                subject, rows = f"the sample of round {number}", np.zeros(1, np.int64)
                yield _Results(
                    number, subject, rows, [sampled_ids], partial(self._draw_ids, round_)
                )

    def _reject_stale(self, rows: Integers, draws: Sequence[Draw | RepeatDraw]) -> Integers:
        """The transition skips a draw from other facts."""
        offsets = np.flatnonzero(rows != MISSING)
        checksums = compute_input_checksums(self._state.table, rows[offsets])
        rows[offsets[checksums != read_column(draws, "input_checksum")[offsets]]] = MISSING
        return rows

    def _group_results(
        self,
        subject: str,
        rows: Integers,
        logged: Sequence[object],
        compute_expected: Callable[[Integers], Sequence[object]],
    ) -> Iterator[_Results]:
        present = np.flatnonzero(rows != MISSING)
        for round_number, offsets in group_by_round(self._state.table, rows[present]):
            selected = [logged[offset] for offset in present[offsets].tolist()]
            yield _Results(
                round_number, subject, rows[present[offsets]], selected, compute_expected
            )

    def _draw_auditors(self, rows: Integers) -> list[Draw | None]:
        return [
            draw if draw.auditor_indexes else None for draw in self._generator.draw_auditors(rows)
        ]

    def _draw_ids(self, round_: Round, _: Integers) -> list[list[int]]:
        return [[self._state.table.first_id + self._generator.draw_seal_sample(round_)]]
