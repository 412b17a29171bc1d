"""The condition of each of a stripe's stored rounds. Nothing else records it.

Reads, scrubbers and repairs report events, and `TRANSITIONS` gives the round's next state. The
catalog is rebuilt from the disk at each start. See journal/round-catalog.md.
"""

from collections.abc import Callable, Iterator, Mapping, Set
from contextlib import contextmanager
from enum import Enum, auto

from roundledger.protocol.digests import Digest


class RoundState(Enum):
    # Nothing is left to do. A round that is not final has this state too.
    SETTLED = auto()
    # Its files are complete, but their copy in the archive has yet to prove durable.
    UNARCHIVED = auto()
    # Its files are missing or damaged. Every round is, when it becomes final.
    INCOMPLETE = auto()
    # It has lost an update that no re-execution reproduces.
    IRREPARABLE = auto()
    # The same, but its result file and the backup of its sum are on this disk.
    SUM_ONLY = auto()


class RoundEvent(Enum):
    FILES_MISSING = auto()
    FILES_COMPLETED = auto()
    UPDATES_LOST = auto()
    SUM_VERIFIED = auto()
    SUM_LOST = auto()
    # The archive lacks an object that this disk can supply.
    UPLOAD_NEEDED = auto()
    UPLOAD_ENDED = auto()


# Any other event leaves the state as it is.
TRANSITIONS = {
    (RoundState.SETTLED, RoundEvent.FILES_MISSING): RoundState.INCOMPLETE,
    (RoundState.SETTLED, RoundEvent.UPLOAD_NEEDED): RoundState.UNARCHIVED,
    (RoundState.UNARCHIVED, RoundEvent.FILES_MISSING): RoundState.INCOMPLETE,
    (RoundState.UNARCHIVED, RoundEvent.UPLOAD_ENDED): RoundState.SETTLED,
    (RoundState.INCOMPLETE, RoundEvent.FILES_COMPLETED): RoundState.SETTLED,
    (RoundState.INCOMPLETE, RoundEvent.UPDATES_LOST): RoundState.IRREPARABLE,
    (RoundState.IRREPARABLE, RoundEvent.FILES_COMPLETED): RoundState.SETTLED,
    (RoundState.IRREPARABLE, RoundEvent.SUM_VERIFIED): RoundState.SUM_ONLY,
    (RoundState.SUM_ONLY, RoundEvent.FILES_COMPLETED): RoundState.SETTLED,
    (RoundState.SUM_ONLY, RoundEvent.SUM_LOST): RoundState.IRREPARABLE,
}
IRREPARABLE_STATES = (RoundState.IRREPARABLE, RoundState.SUM_ONLY)
INCOMPLETE_STATES = (RoundState.INCOMPLETE, *IRREPARABLE_STATES)


class RoundTask(Enum):
    """Work that a round needs whatever its state."""

    # It lacks an abandoned delta or a struck update of which no copy was found.
    RECOMPUTE_PARTS = auto()
    # Its stored sum stays until its backup has been written from that.
    BACK_UP_SUM = auto()
    # Retention has yet to decide about its updates.
    PRUNE = auto()
    # The second bucket may lack its backup.
    UPLOAD_BACKUP = auto()
    # The scrubber has found that file missing or damaged.
    RESTORE_BACKUP = auto()
    RESTORE_PARITY = auto()


class RoundCatalog:
    def __init__(self, on_change: Callable[[], None]) -> None:
        self._on_change = on_change
        # Both omit the settled rounds, so their size does not grow with the run.
        self._states: dict[int, RoundState] = {}
        self._rounds: dict[RoundState, set[int]] = {state: set() for state in RoundState}
        self._tasks: dict[RoundTask, set[int]] = {task: set() for task in RoundTask}
        self._irreproducible_digests: set[Digest] = set()
        self._withheld_round = 0
        # The later final rounds have yet to be added.
        self.listed_round = 0
        # A state is rebuildable from this disk only through a snapshot of at least this round.
        self.last_gap_round = 0
        # The round whose updates a replay is waiting for, or 0. Repair restores it even if pruned.
        self.awaited_round = 0

    def get_state(self, round_number: int) -> RoundState:
        return self._states.get(round_number, RoundState.SETTLED)

    def is_incomplete(self, round_number: int) -> bool:
        return self.get_state(round_number) in INCOMPLETE_STATES

    def is_irreparable(self, round_number: int) -> bool:
        return self.get_state(round_number) in IRREPARABLE_STATES

    def list_rounds(self, *states: RoundState) -> list[int]:
        """Return the rounds of any states but `SETTLED`, in no particular order."""
        return [number for state in states for number in self._rounds[state]]

    def count_rounds(self, state: RoundState) -> int:
        return len(self._rounds[state])

    def apply_event(self, round_number: int, event: RoundEvent) -> None:
        state = self.get_state(round_number)
        if (next_state := TRANSITIONS.get((state, event))) is None:
            return
        self._rounds[state].discard(round_number)
        if next_state is RoundState.SETTLED:
            del self._states[round_number]
        else:
            self._states[round_number] = next_state
            self._rounds[next_state].add(round_number)
        self._on_change()

    def load_rounds(self, final_round: int, events: Mapping[int, RoundEvent]) -> None:
        """List the rounds that were final at the start. Those without an event are settled."""
        for number, event in events.items():
            self.apply_event(number, event)
        self.listed_round = final_round

    def add_final_rounds(self, final_round: int) -> None:
        for number in range(self.listed_round + 1, final_round + 1):
            self.apply_event(number, RoundEvent.FILES_MISSING)
        self.listed_round = final_round

    def record_gap(self, round_number: int) -> None:
        self.last_gap_round = max(self.last_gap_round, round_number)
        self._on_change()

    def discard_gaps(self, head_round: int) -> None:
        """A rollback has abandoned the later rounds, and with them any state that was copied."""
        self.last_gap_round = min(self.last_gap_round, head_round)

    def get_task_rounds(self, task: RoundTask) -> Set[int]:
        return self._tasks[task]

    def request_task(self, round_number: int, task: RoundTask) -> None:
        if round_number not in self._tasks[task]:
            self._tasks[task].add(round_number)
            self._on_change()

    def finish_task(self, round_number: int, task: RoundTask) -> None:
        self._tasks[task].discard(round_number)

    @property
    def irreproducible_digests(self) -> Set[Digest]:
        """The lost deltas and struck updates that hold a fake or an update that was dropped."""
        return self._irreproducible_digests

    def record_lost_part(self, round_number: int, digest: Digest) -> None:
        if digest not in self._irreproducible_digests:
            self.request_task(round_number, RoundTask.RECOMPUTE_PARTS)

    def abandon_part(self, digest: Digest) -> None:
        self._irreproducible_digests.add(digest)
        self._on_change()

    def is_withheld(self, round_number: int) -> bool:
        return round_number == self._withheld_round

    @contextmanager
    def withhold_updates(self, round_number: int) -> Iterator[None]:
        """Stop serving a round's updates while retention decides about them."""
        self._withheld_round = round_number
        try:
            yield
        finally:
            self._withheld_round = 0
