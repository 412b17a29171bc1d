"""One stripe's verified updates, from their arrival until the ledger accepts or excludes them."""

import asyncio
import math
from dataclasses import dataclass, field
from enum import Enum, auto

from roundledger.ledger.admission import Admission, judge_upload
from roundledger.ledger.audits.pardons import precedes_pardon
from roundledger.ledger.transition import Outcome
from roundledger.protocol import entries as commands
from roundledger.protocol.contributions import SignedHeader, Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.draws import DrawAudits, UpdateAuditors
from roundledger.server.aggregator.ingest.equivocation import (
    HEADERS_PER_ITERATION,
    EquivocationDetector,
)
from roundledger.server.aggregator.ledger_view import LedgerView

# Frequent commands that cannot make an admissible header inadmissible.
_NEUTRAL_COMMANDS = (
    commands.Tick,
    commands.AppointSubstitutes,
    commands.AssignAudits,
    commands.RecordPasses,
    DrawAudits,
    UpdateAuditors,
)

# A slot and an executor index.
_Key = tuple[Slot, int]


class Stage(Enum):
    # This node does not know that a majority stores the update.
    UNCONFIRMED = auto()
    # This node is writing it to the group.
    REPLICATING = auto()
    DURABLE = auto()
    # The header is accepted, or has stopped being admissible for another reason.
    RESOLVED = auto()


# Other transitions are ignored: a write can end after a query or an entry has settled the stage.
_NEXT_STAGES = {
    Stage.UNCONFIRMED: (Stage.REPLICATING, Stage.DURABLE, Stage.RESOLVED),
    Stage.REPLICATING: (Stage.DURABLE, Stage.UNCONFIRMED, Stage.RESOLVED),
    Stage.DURABLE: (Stage.RESOLVED,),
    Stage.RESOLVED: (),
}


@dataclass(slots=True)
class PendingUpdate:
    header: SignedHeader
    # The header is not judged until the ledger state reaches this index.
    log_index: int
    stage: Stage = Stage.UNCONFIRMED
    # When this node first began to write it to the group.
    write_start_ms: float = math.inf
    # The member that last relayed its payload to this node.
    source_name: str = ""
    # See `StripeReport.check_digests`.
    check_digest: Digest | None = None
    # Identifies the leadership to which the header was last reported.
    report_key: object = None
    # Each wait with its stages. A `ChangeNotifier` would also resume it at a change between them.
    waits: dict[asyncio.Future[None], tuple[Stage, ...]] = field(default_factory=dict)

    def enter_stage(self, stage: Stage) -> None:
        if stage in _NEXT_STAGES[self.stage]:
            self.stage = stage
            for waiter, stages in self.waits.items():
                if stage not in stages:
                    _end_wait(waiter)

    async def wait_while_in(self, *stages: Stage, timeout_ms: int | None = None) -> None:
        """Return once the stage has been another, or after `timeout_ms`."""
        if self.stage not in stages:
            return
        loop = asyncio.get_running_loop()
        self.waits[waiter := loop.create_future()] = stages
        timer = timeout_ms and loop.call_later(timeout_ms / 1000, _end_wait, waiter)
        try:
            await waiter
        finally:
            del self.waits[waiter]
            if timer:
                timer.cancel()


def _end_wait(waiter: asyncio.Future[None]) -> None:
    if not waiter.done():
        waiter.set_result(None)


class PendingUpdates:
    def __init__(self, ledger: LedgerView, detector: EquivocationDetector) -> None:
        self._ledger = ledger
        self._detector = detector
        self.updates: dict[_Key, PendingUpdate] = {}
        # Those that are new, or that an entry may have affected since they were judged.
        self._unjudged: dict[_Key, PendingUpdate] = {}
        # Whether an entry may have affected all. Thousands of entries can precede one `reconcile`.
        self._is_outdated = False
        ledger.entry_listeners.append(self._observe_entry)
        ledger.reset_listeners.append(self._observe_reset)

    def close(self) -> None:
        self._ledger.entry_listeners.remove(self._observe_entry)
        self._ledger.reset_listeners.remove(self._observe_reset)

    def register(self, header: SignedHeader, log_index: int) -> PendingUpdate | None:
        """Return the entry of `header`, or None if its executor signed another for the slot."""
        key = header.body.slot, header.body.executor_index
        pending = self.updates.get(key)
        if pending and pending.header != header:
            if not self.confirm_signature(pending):
                pending = None
            elif pending.header.body != header.body:
                self._detector.add_headers([pending.header, header])
                return None
        if pending is None:
            pending = self.updates[key] = self._unjudged[key] = PendingUpdate(header, log_index)
        elif log_index > pending.log_index:
            pending.log_index = log_index
        return pending

    def has_unfinished_write(self, max_start_ms: float) -> bool:
        return any(
            entry.write_start_ms <= max_start_ms and entry.stage is not Stage.DURABLE
            for entry in self.updates.values()
        )

    def confirm_signature(self, pending: PendingUpdate) -> bool:
        """Drop `pending` if its signature is wrong. Relayed headers are checked only when used."""
        if not self._ledger.has_wrong_signature(pending.header):
            return True
        for key in [key for key, entry in self.updates.items() if entry is pending]:
            self._resolve_update(key)
        return False

    async def reconcile(self) -> None:
        """Resolve the headers that are no longer admissible. Those not accepted are evidence."""
        if self._is_outdated:
            self._is_outdated = False
            self._unjudged.update(self.updates)
        keys = list(self._unjudged)
        for start in range(0, len(keys), HEADERS_PER_ITERATION):
            if start:
                await asyncio.sleep(0)
            self._judge_headers(keys[start : start + HEADERS_PER_ITERATION])

    def _judge_headers(self, keys: list[_Key]) -> None:
        state = self._ledger.state
        unaccepted = []
        for key in filter(self._unjudged.__contains__, keys):
            pending = self._unjudged[key]
            if pending.log_index <= state.log_index or key[0].round_number <= state.final_round:
                admission = judge_upload(state, pending.header)
                del self._unjudged[key]
                is_outdated = precedes_pardon(state, pending.header.body, pending.log_index)
                if is_outdated or admission is not Admission.ADMISSIBLE:
                    self._resolve_update(key)
                    if admission is not Admission.ACCEPTED:
                        unaccepted.append(pending.header)
        self._detector.add_headers(unaccepted)

    def _resolve_update(self, key: _Key) -> None:
        self._unjudged.pop(key, None)
        self.updates.pop(key).enter_stage(Stage.RESOLVED)

    def _observe_reset(self) -> None:
        self._is_outdated = True

    def _observe_entry(self, outcome: Outcome) -> None:
        state, command = self._ledger.state, outcome.command
        if isinstance(command, _NEUTRAL_COMMANDS):
            return
        if not isinstance(command, commands.Accept):
            self._is_outdated = True
            return
        for signed in command.headers:
            slot = signed.body.slot
            round_ = state.rounds.get(slot.round_number)
            # No other executor's header was admissible for the slot.
            substitutes = round_.substitutions.get(slot.host_index, ()) if round_ else ()
            for executor_index in (slot.host_index, *substitutes):
                if pending := self.updates.get(key := (slot, executor_index)):
                    is_accepted = state.find_contribution(pending.header.body)
                    if is_accepted and pending.log_index <= state.log_index:
                        self._resolve_update(key)
                    else:
                        self._unjudged[key] = pending
