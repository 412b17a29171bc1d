"""Applies authenticated entries, and checks what needs no tensors."""

from collections import Counter, deque
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import takewhile

from roundledger.dispute.proofs import verify_fraud_proof
from roundledger.ledger.authentication import get_public_key, verify_command_signatures
from roundledger.ledger.certification import list_key_replacements, list_withdrawals
from roundledger.ledger.state import LedgerState, decode_state, encode_state
from roundledger.protocol.certificates import Finalization, LedgerNotice
from roundledger.protocol.checkpoints import Checkpoint, build_checkpoint
from roundledger.protocol.contributions import Header, build_contribution_tree
from roundledger.protocol.encoding import MEBIBYTE
from roundledger.protocol.entries import RecordVerdict
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.games import RecordGame
from roundledger.protocol.history import FinalRound
from roundledger.protocol.manifest import Run
from roundledger.protocol.recipe import Recipe
from roundledger.training.program import Program
from roundledger.verify.replaying.draws import SpanDraws
from roundledger.verify.replaying.ledger_scan import ScannedEntry, scan_ledger
from roundledger.verify.reporting import label_errors

# Beyond this size, draws are counted as unchecked instead of waiting for their secrets.
MAX_DELAYED_BYTES = 256 * MEBIBYTE


@dataclass(frozen=True)
class FinalizedRound:
    final_round: FinalRound
    # In order of host index.
    headers: list[Header]
    parent: Checkpoint
    # With the schedules that were amended up to this round.
    recipe: Recipe

    @property
    def round_number(self) -> int:
        return self.final_round.commit.round_number

    @property
    def checkpoint(self) -> Checkpoint:
        return build_checkpoint(self.final_round.commit.results)


class LedgerCheck:
    """A draw's secret is revealed only at finality, so a second state lags behind to check those.

    That state and `delayed_entries` determine `state`, and are all that a restart needs.
    """

    def __init__(
        self, run: Run, encoded_state: bytes, delayed_entries: Sequence[bytes], counts: Counter[str]
    ) -> None:
        self._run = run
        self._counts = counts
        self._delayed_state: LedgerState | None = decode_state(encoded_state)
        self.delayed_entries = list(delayed_entries)
        self.state = decode_state(encoded_state)
        deque(scan_ledger(self.state, delayed_entries), maxlen=0)

    def encode_delayed_state(self) -> bytes:
        return encode_state(self._delayed_state or self.state)

    def skip_entry(self, entry: bytes) -> None:
        """Apply an entry before the starting checkpoint, whose certificate vouches for it."""
        self._delayed_state = None
        deque(scan_ledger(self.state, [entry]), maxlen=0)

    def check_entry(
        self, entry: bytes, program: Program | None
    ) -> tuple[ScannedEntry, FinalizedRound | None]:
        """Fraud proofs need a `program` that has passed its self-test."""
        state, parent_commit = self.state, self.state.final_commit
        self._delayed_state = self._delayed_state or decode_state(encode_state(state))
        self.delayed_entries.append(entry)
        (item,) = scan_ledger(state, [entry])
        self._counts["entries"] += 1
        with label_errors(f"ledger entry {state.log_index}"):
            if item.outcome.command:
                verify_command_signatures(self._run, state, item.outcome.command)
            match item.effective_command:
                case RecordVerdict(evidence) | RecordGame(evidence) if program:
                    for proof in evidence.fraud_proofs:
                        key = get_public_key(state, proof.party_index)
                        training = state.amendments.training
                        verify_fraud_proof(state.run_id, program, proof, key, training)
        if not (final_round := item.outcome.final_round):
            return item, None
        return item, FinalizedRound(
            final_round,
            [contribution.header for contribution in item.final_contributions],
            state.build_checkpoint(parent_commit),
            state.manifest.recipe.append_schedules(state.list_schedules(state.final_round)),
        )

    def check_draws(self) -> None:
        """Check the draws of the delayed entries whose secrets have been revealed."""
        if not (delayed := self._delayed_state):
            return
        is_forced = self.state.is_run_complete or (
            sum(map(len, self.delayed_entries)) > MAX_DELAYED_BYTES
        )

        def is_revealed(_: bytes) -> bool:
            # A challenge after a round's reveal draws with the secret of the next round.
            last_round = max(delayed.last_opened_round, delayed.final_round + 2)
            return is_forced or last_round <= self.state.final_round

        draws = SpanDraws(self, delayed, self.state.log_index)
        entries = draws.check_entries(takewhile(is_revealed, self.delayed_entries))
        del self.delayed_entries[: sum(1 for _ in scan_ledger(delayed, entries))]
        self._counts["draws"] += draws.checker.checked_count
        self._counts["unchecked_draws"] += draws.checker.unchecked_counts.total()

    def iterate_segments(self, first_index: int, last_index: int) -> Iterator[Sequence[bytes]]:
        """For `SpanDraws`, which asks for exactly the delayed entries."""
        yield self.delayed_entries

    def check_notice(self, notice: LedgerNotice) -> None:
        """`notice` has the link of `state`."""
        replacements = notice.key_replacements[: notice.key_replacement_count]
        expected = self.state.final_round, list_key_replacements(self.state)
        if (notice.final_round, replacements) != expected:
            raise VerificationError(
                f"the replicas signed a final round or replica keys at log_index="
                f"{notice.link.log_index} that the ledger contradicts"
            )

    def check_finalization(self, finalization: Finalization, item: FinalizedRound) -> None:
        """Compare the fields that no later conviction changes, and look for a hidden advisory."""
        expected = {
            "checkpoint": item.checkpoint,
            "contribution_root": build_contribution_tree(self._run.run_id, item.headers).root,
            "contribution_count": len(item.headers),
            "lineage_contribution_count": item.final_round.lineage_contribution_count,
        }
        names = [name for name, value in expected.items() if getattr(finalization, name) != value]
        if any(
            advisory.slot.round_number <= item.round_number
            and advisory.log_index <= finalization.as_of.log_index
            and advisory not in finalization.advisories
            for advisory in self.state.advisories
        ):
            names.append("advisories")
        # Each withdrawal moves `certificate_link`, and an older certificate can precede one.
        if finalization.as_of.log_index >= self.state.certificate_link.log_index and any(
            notice.includes_round(finalization.round_number)
            and notice not in finalization.withdrawals
            for notice in list_withdrawals(self.state)
        ):
            names.append("orders")
        if names:
            raise VerificationError(
                f"the ledger contradicts the fields {', '.join(names)} of the certificate of round "
                f"{item.round_number}"
            )
