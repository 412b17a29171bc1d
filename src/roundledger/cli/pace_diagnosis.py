"""Tells a host that keeps missing deadlines which of its resources is too slow."""

from collections import Counter

from roundledger.client import events
from roundledger.client.events import ParticipantEvent, SlotOutcome
from roundledger.client.volunteer import ResourceLimits
from roundledger.protocol.contributions import Slot
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.manifest import Manifest
from roundledger.training.layout import get_delta_bytes, get_update_bytes

# One miss can have any cause, such as a start in the middle of a round.
MIN_MISSED_ROUNDS = 3
REPEAT_INTERVAL_ROUNDS = 10
_PHASES = ("download", "computation", "upload")


class PaceDiagnosis:
    def __init__(
        self, manifest: Manifest, host_index: ParticipantIndex, limits: ResourceLimits
    ) -> None:
        self._recipe = manifest.recipe
        self._host_index = host_index
        self._limits = limits
        # The times at which each phase of a slot has started.
        self._phase_starts: dict[Slot, list[float]] = {}
        self._missed_count = 0
        # Summed over the missed rounds.
        self._phase_ms: Counter[str] = Counter()

    def observe_event(self, event: ParticipantEvent, now_seconds: float) -> str | None:
        """Return the diagnosis, when one is due."""
        match event:
            case events.SlotStarted(slot) if slot.host_index == self._host_index:
                self._phase_starts[slot] = [now_seconds]
            case events.WeightsLoaded(slot) if slot in self._phase_starts:
                self._phase_starts[slot][1:] = [now_seconds]
            case events.HeaderSigned(header) if header.slot in self._phase_starts:
                self._phase_starts[header.slot][2:] = [now_seconds]
            case events.RequestFailed():
                self._phase_starts.clear()  # The servers or the network may be the cause.
            case events.SlotEnded(slot, outcome) if slot.host_index == self._host_index:
                starts = self._phase_starts.pop(slot, None)
                if outcome not in (SlotOutcome.LATE, SlotOutcome.CANCELLED):
                    self._missed_count, self._phase_ms = 0, Counter()
                elif starts:
                    return self._record_miss([*starts, now_seconds])
        return None

    def _record_miss(self, times: list[float]) -> str | None:
        for phase, start, end in zip(_PHASES, times, times[1:], strict=False):
            self._phase_ms[phase] += round(1000 * (end - start))
        count = self._missed_count = self._missed_count + 1
        if count % REPEAT_INTERVAL_ROUNDS != MIN_MISSED_ROUNDS:
            return None
        means = (f"{phase} {ms / count / 1000:.1f} s" for phase, ms in self._phase_ms.items())
        advice = self._format_advice(self._phase_ms.most_common(1)[0][0])
        return f"Missed the deadline of {count} rounds (per round: {', '.join(means)}). {advice}"

    def _format_advice(self, phase: str) -> str:
        limits, recipe = self._limits, self._recipe
        if phase == "computation":
            remedy = "Raise --cpu-cores" if limits.cpu_cores < 1 else "Close other programs"
            return f"This machine is too slow. {remedy}, or use a faster machine or --device."
        is_upload = phase == "upload"
        get_bytes = get_update_bytes if is_upload else get_delta_bytes
        megabits = 8e-6 * sum(get_bytes(recipe, index) for index in range(recipe.stripe_count))
        limit = limits.upload_bytes_per_second if is_upload else limits.download_bytes_per_second
        remedy = f"raise --{phase}-mbit" if limit else "use a faster link"
        if is_upload:
            return f"The upload is too slow for {megabits:.3g} Mbit per round; {remedy}."
        return (
            f"The weights are still downloading. It catches up only if the link carries more than "
            f"{megabits:.3g} Mbit per round; if it is too slow, {remedy}."
        )
