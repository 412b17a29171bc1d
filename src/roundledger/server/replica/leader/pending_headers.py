"""The headers that aggregators have reported durable and the ledger has not accepted."""

from collections.abc import Callable, Sequence

from msgspec import Struct

from roundledger.ledger.admission import Admission, judge_upload
from roundledger.ledger.audits.pardons import can_convict_equivocator
from roundledger.ledger.state import LedgerState
from roundledger.protocol.audits import get_claimed_result
from roundledger.protocol.contributions import Header, SignedHeader, Slot
from roundledger.protocol.entries import Appointment
from roundledger.protocol.evidence import EquivocationProof, Verdict

_IGNORED_ADMISSIONS = (
    Admission.ACCEPTED,
    Admission.CONVICTED,
    Admission.DISPROVED,
    Admission.OTHER_EXCLUSIONS,
)


class _PendingHeader(Struct, gc=False):
    signed_header: SignedHeader
    # Bit i is set until stripe i is durable.
    missing_stripes: int


class PendingHeaders:
    """A header that is not admissible is kept until its round is final.

    A rollback can make it admissible again, and a second header can make it evidence.
    """

    def __init__(self, state: LedgerState) -> None:
        # By the latest `take_admissible`.
        self.withheld: list[SignedHeader] = []
        self._state = state
        self._all_stripes = (1 << state.manifest.recipe.stripe_count) - 1
        # By (slot, executor index).
        self._headers: dict[tuple[Slot, int], _PendingHeader] = {}
        # Those with every stripe durable that have not been judged since the state last changed.
        self._unjudged: dict[tuple[Slot, int], _PendingHeader] = {}
        # By executor index.
        self._equivocations: dict[int, EquivocationProof] = {}
        # Whether an entry may have changed the admission of any header.
        self._is_outdated = False

    def add_durable_stripe(self, signed_header: SignedHeader, stripe_index: int) -> None:
        header = signed_header.body
        key = (header.slot, header.executor_index)
        pending = self._headers.get(key)
        if pending is None:
            if self._judge_header(signed_header) in _IGNORED_ADMISSIONS:
                return
            pending = self._headers[key] = _PendingHeader(signed_header, self._all_stripes)
        if pending.signed_header.body != header:
            self._add_equivocation(pending.signed_header, signed_header)
            return
        pending.missing_stripes &= ~(1 << stripe_index)
        if not pending.missing_stripes:
            self._unjudged[key] = pending

    def count_unjudged(self) -> int:
        self._reconsider_outdated()
        return len(self._unjudged)

    def take_admissible(
        self, must_wait: Callable[[Header], bool] = lambda _: False
    ) -> tuple[SignedHeader, ...]:
        """Keep those that `must_wait`, and judge them again at the next call."""
        self._reconsider_outdated()
        unjudged, self._unjudged, admissible = self._unjudged, {}, []
        for key, pending in unjudged.items():
            if self._judge_header(pending.signed_header) is not Admission.ADMISSIBLE:
                continue
            if must_wait(pending.signed_header.body):
                self._unjudged[key] = pending
            else:
                admissible.append(pending.signed_header)
        self.withheld = [pending.signed_header for pending in self._unjudged.values()]
        return tuple(admissible)

    def take_equivocations(self) -> list[EquivocationProof]:
        self._reconsider_outdated()
        proofs, self._equivocations = self._equivocations, {}
        return [
            proof
            for proof in proofs.values()
            if can_convict_equivocator(self._state, proof.first.body)
        ]

    def reconsider_headers(self) -> None:
        """Judge all headers again at the next plan, however many entries precede it.

        Those of convicted and pardoned keys cannot wait, because one of the entries may pardon.
        """
        self._is_outdated = True
        indexes = self._state.convictions.keys() | self._state.audits.pardons.keys()
        self._reconsider_keys([key for key in self._headers if key[1] in indexes])

    def _reconsider_outdated(self) -> None:
        if self._is_outdated:
            self._is_outdated = False
            self._reconsider_keys(list(self._headers))

    def reconsider_after_verdict(self, verdict: Verdict) -> None:
        """Referees confirm thousands of headers in a row. That changes only pardoned keys' ones."""
        state = self._state
        has_convicted = any(i.log_index == state.log_index for i in state.convictions.values())
        if has_convicted or verdict.reexecution != get_claimed_result(verdict.header.body):
            self.reconsider_headers()
        else:
            self._reconsider_keys([key for key in self._headers if key[1] in state.audits.pardons])

    def _reconsider_keys(self, keys: list[tuple[Slot, int]]) -> None:
        """Forget the settled headers, and judge the others at the next `take_admissible`."""
        settled = (*_IGNORED_ADMISSIONS, Admission.ROUND_FINAL)
        for key in keys:
            pending = self._headers[key]
            if self._judge_header(pending.signed_header) in settled:
                del self._headers[key]
            elif not pending.missing_stripes:
                self._unjudged[key] = pending

    def reconsider_appointed(self, appointments: Sequence[Appointment]) -> None:
        """Like `reconsider_headers`, for the only headers that `appointments` make admissible."""
        for round_ in self._state.open_rounds:
            for item in appointments:
                slot = Slot(round_.round_number, round_.base_digest, item.host_index)
                pending = self._headers.get(key := (slot, item.substitute_index))
                if pending and not pending.missing_stripes:
                    self._unjudged[key] = pending

    def forget_accepted(self, signed_headers: tuple[SignedHeader, ...]) -> None:
        for signed_header in signed_headers:
            header = signed_header.body
            if self._state.find_contribution(header):
                self._headers.pop((header.slot, header.executor_index), None)

    def _judge_header(self, signed_header: SignedHeader) -> Admission:
        admission = judge_upload(self._state, signed_header)
        if admission is Admission.EQUIVOCATION:
            slot = signed_header.body.slot
            accepted = self._state.rounds[slot.round_number].get_contribution(slot.host_index)
            self._add_equivocation(accepted.signed_header, signed_header)
        return admission

    def _add_equivocation(self, first: SignedHeader, second: SignedHeader) -> None:
        # A proof that a pardon covers must not replace one that convicts.
        if can_convict_equivocator(self._state, first.body):
            self._equivocations[first.body.executor_index] = EquivocationProof(first, second)
