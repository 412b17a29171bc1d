"""Runs `transcripts/*.txt`, which state the rules of consensus by example.

A line that starts with `>` is a method of `Interpreter` with its arguments, and the indented lines
below it are its expected output. `python -m tests.consensus.test_transcripts` rewrites those.
"""

from pathlib import Path

import pytest

from roundledger.consensus.log import Provenance
from roundledger.consensus.membership import DeclaredLoss
from tests.consensus.cores import EMPTY_DISK, NAMES, Group, format_entry

PATHS = sorted((Path(__file__).parent / "transcripts").glob("*.txt"))
INDENT = "  "


class Interpreter:
    def start(self, replica_count):
        """Start replicas on empty disks."""
        self._group, self._hidden_count = Group(int(replica_count)), 0

    def elect(self, name):
        """Let the replica win an election, without printing the messages."""
        self._group.elect(*self._select_nodes(name))

    def expire(self, names):
        """Let the election timeouts of the replicas pass."""
        for node in self._select_nodes(names):
            node.expire_election_timeout()

    def campaign(self, name):
        """Let only this replica's timer run, until it asks for pre-votes."""
        [node] = self._select_nodes(name)
        while not self._group.envelopes:
            node.tick()

    def tick(self, name, tick_count="1"):
        self._select_nodes(name)[0].tick(int(tick_count))

    def propose(self, name, text):
        self._select_nodes(name)[0].propose(text)

    def deliver(self):
        """Deliver messages until none is left. No write ends meanwhile."""
        self._group.deliver_all()
        return self._group.take_transcript()

    def drop(self):
        """Lose the messages that are in flight."""
        self._group.envelopes.clear()

    def sync(self, names):
        """End the outstanding write of each replica."""
        for node in self._select_nodes(names):
            node.finish_write()

    def settle(self):
        """Deliver messages and end writes, without printing them."""
        self._group.settle()
        self._group.transcript.clear()

    def wait(self, duration_ms):
        """Tick and settle for `duration_ms`."""
        self._group.run_for(int(duration_ms))
        self._group.transcript.clear()

    def stop(self, names):
        for node in self._select_nodes(names):
            node.stop()

    def resume(self, names):
        """Let stopped replicas go on with the same processes, as after a pause."""
        for node in self._select_nodes(names):
            node.is_up = True

    def step_down(self, name):
        self._select_nodes(name)[0].core.yield_leadership()

    def save_disks(self):
        self._saved_disks = [node.disk for node in self._group.nodes]

    def restart(self, names, disk_kind="own"):
        """`disk_kind` is own, empty, snapshot (the saved disk), copy (a detected one) or lost (an
        empty one, where the node directory shows that it held the log).
        """
        for node in self._select_nodes(names):
            disk = None if disk_kind == "own" else EMPTY_DISK
            if disk_kind in ("snapshot", "copy"):
                disk = self._saved_disks[node.index]
            origin = node.core.own.origin * (disk_kind == "lost")
            node.restart(disk, Provenance(known_origin=origin, is_copy=disk_kind == "copy"))

    def declare_lost(self, names):
        nodes = self._group.nodes
        indexes = frozenset(node.index for node in self._select_nodes(names))
        for node in nodes:
            node.core.declare_loss(
                DeclaredLoss(indexes, tuple(item.core.own.nonce for item in nodes))
            )

    def add(self, name):
        """Start a further replica on an empty disk."""
        assert NAMES[self._group.add_node().index] == name

    def order_voters(self, names):
        """Tell the leader which voters the owner has ordered. All other replicas are learners."""
        for node in self._group.nodes:
            node.order_voters([item.index for item in self._select_nodes(names)])

    def store_floors(self, names):
        """Let the replicas record, apart from their logs, how many changes they have committed."""
        for node in self._select_nodes(names):
            node.store_floor()

    def cut(self, names):
        """Lose all later messages between these replicas and the others."""
        self._group.cut_indexes = {node.index for node in self._select_nodes(names)}

    def heal(self):
        self._group.cut_indexes = set()

    def fail_write(self, name):
        self._select_nodes(name)[0].finish_write(has_succeeded=False)

    def take_over(self, name):
        """The leader asks the replica to campaign."""
        [node] = self._select_nodes(name)
        node.core.take_over(node.core.term)
        node.collect_output()

    def begin_read(self, name):
        [node] = self._select_nodes(name)
        self._read = node, node.core.role, node.core.role.request_heartbeat()
        node.collect_output()

    def show_read(self):
        node, leadership, sequence = self._read
        is_confirmed = node.core.role is leadership and leadership.is_confirmed(
            node.core.own, sequence
        )
        return ["confirmed" if is_confirmed else "unconfirmed"]

    def show_terms(self):
        return [" ".join(f"{NAMES[i.index]}={i.core.term}" for i in self._group.nodes)]

    def hide_entries(self):
        """From now on, `show` omits the entries that are committed now."""
        self._hidden_count = len(self._group.committed)

    def show(self):
        """Print each replica's role and log. `|` marks a commit index before the end."""
        return [self._describe_node(node) for node in self._group.nodes]

    def _select_nodes(self, names):
        return [self._group.nodes[NAMES.index(name)] for name in names.split(",")]

    def _describe_node(self, node):
        if not node.is_up:
            return f"{NAMES[node.index]} stopped"
        log = node.core.log
        entries = [format_entry(node.get_entry(i)) for i in range(1, log.last_index + 1)]
        hidden_count = min(self._hidden_count, log.last_index)
        entries = ["..."] * bool(hidden_count) + entries[hidden_count:]
        if log.commit_index < log.last_index:
            entries.insert(max(0, len(entries) - (log.last_index - log.commit_index)), "|")
        role = "leader" if node.is_leader else "active" if node.is_active else "inactive"
        role = role if node.index in log.membership.latest else "learner"
        return f"{NAMES[node.index]} {role:8} {' '.join(entries)}".rstrip()


def run_transcript(text):
    """Return `text` with the actual output below each command."""
    interpreter, lines = Interpreter(), []
    for line in text.splitlines():
        if not line.startswith(INDENT):
            lines.append(line)
        if line.startswith(">"):
            command, *arguments = line[1:].split()
            lines += [INDENT + item for item in getattr(interpreter, command)(*arguments) or ()]
    return "\n".join(lines) + "\n"


@pytest.mark.parametrize("path", PATHS, ids=lambda path: path.stem)
def test_transcript(path):
    assert run_transcript(expected := path.read_text()) == expected


if __name__ == "__main__":
    for transcript_path in PATHS:
        transcript_path.write_text(run_transcript(transcript_path.read_text()))
