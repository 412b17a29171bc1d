"""Narrates a demo from its ledger entries, above a live line that shows each round's phase."""

import shlex
import time
from typing import Self

from rich.console import Console
from rich.live import Live
from rich.spinner import Spinner
from rich.text import Text

from roundledger.cli.output import escape_text
from roundledger.harness.behaviors import CorruptOperation
from roundledger.harness.demo import DemoReport
from roundledger.ledger.state import LedgerState
from roundledger.ledger.transition import Outcome
from roundledger.protocol import entries
from roundledger.protocol.api.reads import Phase
from roundledger.protocol.encoding import encode
from roundledger.protocol.evidence import Verdict
from roundledger.protocol.games import RecordGame
from roundledger.protocol.history import FinalRound
from roundledger.protocol.identifiers import (
    RoundNumber,
)
from roundledger.protocol.manifest import Run

_LOSS_BAR_WIDTH = 14
_MAX_STRIP_ROUNDS = 24
_MAX_LISTED_CHEATERS = 5
_PHASE_SYMBOLS = {
    None: ("·", "dim"),
    Phase.ABANDONED: ("✗", "red"),
    Phase.OPEN: ("○", "yellow"),
    Phase.SEALED: ("◐", "yellow"),
    Phase.COMMITTED: ("●", "cyan"),
    Phase.FINAL: ("■", "green"),
}


class TerminalDemoView:
    def __init__(self) -> None:
        self._console = Console(highlight=False, soft_wrap=True)
        self._spinner = Spinner("dots")
        self._live = Live(
            self._spinner, console=self._console, transient=True, refresh_per_second=8
        )
        self._start_time = time.monotonic()
        self._initial_loss: float | None = None
        self._highest_committed_round = 0

    def __enter__(self) -> Self:
        self._live.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._live.stop()

    def show_stage(self, description: str) -> None:
        self._spinner.update(text=Text(description))
        if not self._console.is_terminal:
            self._print_event("", "", description)

    def show_plan(self, run: Run, faults: dict[int, CorruptOperation], loss: float | None) -> None:
        manifest, recipe = run.manifest, run.manifest.recipe
        self._initial_loss = loss
        cheaters = [f"host {i} from round {fault.first_round}" for i, fault in faults.items()]
        if (unlisted_count := len(cheaters) - _MAX_LISTED_CHEATERS) > 0:
            cheaters[_MAX_LISTED_CHEATERS:] = [f"{unlisted_count} more"]
        self._print_fields(
            f"roundledger demo, run {run.run_id.hex()[:12]}",
            Model=f"a {recipe.parameter_count:,}-parameter decoder, "
            f"on {recipe.dataset.byte_count:,} bytes of text",
            Nodes=f"{len(manifest.replica_keys)} replicas, {manifest.aggregator_count} aggregators "
            "and a referee, each in its own process",
            Volunteers=f"{manifest.policy.start_host_count} hosts, of which the honest ones audit",
            Cheaters=f"{', '.join(cheaters)} (unknown to the nodes)" if cheaters else "none",
            Loss=f"{_format_loss(loss)} nats per held-out byte",
        )

    def show_dashboard(self, url: str) -> None:
        self._print_event("dashboard", "blue", f"{url}/ (until the demo ends)")

    def show_entry(self, state: LedgerState, outcome: Outcome) -> None:
        if outcome.rejection is not None:
            return
        match outcome.command:
            case entries.Commit():
                self._show_commit(state)
            case entries.Finalize() if outcome.final_round:
                self._show_final_round(outcome.final_round)
            case entries.OpenDispute(challenge):
                header = challenge.body.header.body
                self._print_event(
                    "challenge",
                    "bold yellow",
                    f"host {challenge.body.challenger_index} disputes the update of host "
                    f"{header.executor_index} in round {header.slot.round_number}",
                )
            case entries.RecordVerdict(verdict):
                self._show_verdict(state, verdict)
            case RecordGame(result):
                self._print_event("bisection", "bold yellow", result.summary.describe_outcome())
        self._spinner.update(text=_render_progress(state))

    def show_report(self, report: DemoReport) -> None:
        export_argument = shlex.quote(escape_text(report.export_directory))
        self._print_fields(
            f"{report.final_rounds} rounds are final "
            f"after {time.monotonic() - self._start_time:.1f} s",
            Loss=f"{_format_loss(report.initial_loss)} → {_format_loss(report.final_loss)}",
            Cheaters=f"hosts {report.cheating_hosts} cheated, "
            f"hosts {report.convicted_hosts} were convicted",
            Fakes=f"{report.fakes_signed} signed, {report.fakes_finalized} finalized",
            Audits=f"{report.reexecuted_count:,} of {report.contribution_count:,} "
            "final updates were re-executed",
            Replay=f"reproduced checkpoint {report.final_checkpoint_digest.hex()[:12]} offline",
        )
        self._console.print("To recompute every update from the text:")
        self._console.print(Text(f"  roundledger replay {export_argument} --reexecute", "bold"))

    def _show_commit(self, state: LedgerState) -> None:
        round_number = state.head_round
        is_rederived = round_number <= self._highest_committed_round
        self._highest_committed_round = max(self._highest_committed_round, round_number)
        digest = state.build_checkpoint(state.head_commit).compute_digest()
        self._print_event(
            *(("re-derived", "magenta") if is_rederived else ("committed", "cyan")),
            f"round {round_number:<3} {state.rounds[round_number].contribution_count} updates",
            (f", checkpoint {digest.hex()[:12]}", "dim"),
        )

    def _show_final_round(self, final_round: FinalRound) -> None:
        contributions = final_round.contributions
        reexecuted_count = sum(item.is_reexecuted for item in contributions)
        parts: list[str | tuple[str, str]] = [
            f"round {final_round.commit.round_number:<3} "
            f"{reexecuted_count}/{len(contributions)} re-executed"
        ]
        if final_round.loss_micronats is not None and self._initial_loss:
            loss = final_round.loss_micronats / 1e6
            bar_width = round(_LOSS_BAR_WIDTH * min(1, loss / self._initial_loss))
            parts += [f", loss {loss:.3f} ", ("━" * bar_width, "green")]
        self._print_event("final", "bold green", *parts)

    def _show_verdict(self, state: LedgerState, verdict: Verdict) -> None:
        for proof in verdict.fraud_proofs:
            self._print_event(
                "bisection",
                "bold yellow",
                f"{verdict.exchange_count} exchanges isolate operation ",
                (proof.operation_name, "bold"),
            )
        proof_sizes = {proof.party_index: len(encode(proof)) for proof in verdict.fraud_proofs}
        for index, conviction in state.convictions.items():
            if conviction.log_index == state.log_index:
                size = proof_sizes.get(index)
                evidence = f"a fraud proof of {size:,} bytes" if size else "a full re-execution"
                self._print_event("convicted", "bold red", f"host {index}, by {evidence}")
        for rollback in state.rollbacks[-1:]:
            if rollback.log_index == state.log_index:
                self._print_event(
                    "rollback",
                    "bold red",
                    f"epoch {rollback.epoch}: {_describe_rollback(state, rollback.first_round)}",
                )

    def _print_event(self, label: str, style: str, *parts: str | tuple[str, str]) -> None:
        elapsed = (f"{time.monotonic() - self._start_time:6.1f} s  ", "dim")
        self._console.print(
            Text.assemble(elapsed, (f"{label:<12}" if label else "", style), *parts)
        )

    def _print_fields(self, title: str, **fields: str) -> None:
        self._console.print(Text(f"\n{title}", "bold"))
        for name, value in fields.items():
            self._console.print(Text.assemble((f"  {name:<12}", "dim"), value))
        self._console.print()


def _describe_rollback(state: LedgerState, first_round: int) -> str:
    rounds = [item for number, item in state.rounds.items() if number >= first_round]
    recomputed_count = sum(item.phase is Phase.ABANDONED for item in rounds)
    return (
        f"from round {first_round}, {len(rounds) - recomputed_count} summed again "
        f"and {recomputed_count} recomputed"
    )


def _format_loss(loss: float | None) -> str:
    return "unknown" if loss is None else f"{loss:.3f}"


def _render_progress(state: LedgerState) -> Text:
    last_round = min(state.last_round or 0, max(_MAX_STRIP_ROUNDS, state.last_opened_round))
    text = Text()
    for round_number in range(max(0, last_round - _MAX_STRIP_ROUNDS) + 1, last_round + 1):
        round_ = state.rounds.get(RoundNumber(round_number))
        default_phase = Phase.FINAL if round_number <= state.final_round else None
        text.append(*_PHASE_SYMBOLS[round_.phase if round_ else default_phase])
    host_count = len(state.active_hosts)
    if current := state.current_round:
        text.append(f"  round {current.round_number}: {current.contribution_count}/{host_count},")
    elif not state.head_round:
        text.append(f"  {host_count}/{state.policy.start_host_count} hosts enrolled,")
    return text.append(f" {state.audits.pending_count} audits pending")
