"""Runs `transcripts/*.txt`: the three failures that the product exists for, on simulated nodes.

A line that starts with `>` is a method of `Interpreter` with its arguments, and the indented lines
below it are its expected output. `python -m tests.scenarios.test_transcripts` rewrites those.
The nodes and clients are the production code, and all output comes from the public API.
"""

import asyncio
from collections import defaultdict
from contextlib import suppress
from itertools import groupby
from pathlib import Path

import pytest

from roundledger.client.calls.reader import Reader
from roundledger.client.duties.host import build_header
from roundledger.harness.behaviors import CorruptOperation
from roundledger.protocol.api.participation import ENROLL, EnrollRequest
from roundledger.protocol.api.reads import LIST_ROUNDS, RoundsRead
from roundledger.protocol.api.stripes import UPLOAD_STRIPE, StripeUpload
from roundledger.protocol.contributions import Slot
from roundledger.protocol.manifest import MILLION, AuditPolicy, PolicyV2
from roundledger.protocol.merkle import MerkleTree
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.training.dataset import WholeDataset
from roundledger.training.sequential import SequentialRun
from tests.client.scenarios import (
    AUDITOR_INDEXES,
    assert_final_lineage,
    create_cluster,
    start_auditors,
)
from tests.referee.scenarios import ManualAuditor
from tests.simulation.adversaries import PaceDevice
from tests.support.runs import TEST_TEXT

PATHS = sorted((Path(__file__).parent / "transcripts").glob("*.txt"))
INDENT = "  "
ROUND_MS, SLOT_MS, READ_INTERVAL_MS, CALL_TIMEOUT_MS = 500, 250, 100, 1_000
CHALLENGER_INDEX = 50


def parse_indexes(text):
    return [int(item) for item in text.split(",")]


class Interpreter:
    def __init__(self, *settings):
        """Three replicas, three aggregators and a referee. `settings` are fields of the policy."""
        fields = {name: int(value) for name, value in (item.split("=") for item in settings)}
        defaults = {"round_ms": ROUND_MS, "window_ms": ROUND_MS, "seal_when_complete": False}
        audit = AuditPolicy(sample_ppm=MILLION)
        self.cluster = create_cluster(policy_type=PolicyV2, audit=audit, **defaults | fields)
        self._reader = Reader(self.cluster.create_session("user"))
        self._transport = self.cluster.network.create_transport("user")
        # By epoch and round number: the checkpoint digests that any replica has shown.
        self._shown_digests = defaultdict(set)
        self._reader_tasks = []

    async def start_hosts(self, indexes):
        for index in parse_indexes(indexes):
            self.cluster.start_participant(index, behaviors=[PaceDevice(SLOT_MS)])

    async def start_cheater(self, index, round_number):
        """Start a host that falsifies one operation in `round_number`."""
        fault = CorruptOperation(first_round=int(round_number), last_round=int(round_number))
        self.cluster.start_participant(int(index), behaviors=[PaceDevice(SLOT_MS), fault])

    async def start_auditors(self):
        start_auditors(self.cluster)

    async def pause_auditors(self):
        for index in AUDITOR_INDEXES:
            self.cluster.participants[index].pause()

    async def resume_auditors(self):
        for index in AUDITOR_INDEXES:
            self.cluster.participants[index].resume()

    async def challenge(self, round_number, host_index):
        auditor = await ManualAuditor(self.cluster, CHALLENGER_INDEX).enroll()
        await auditor.open_challenge(int(round_number), int(host_index))

    async def enroll_hosts(self, indexes):
        """Enroll keys without a client, for `upload`."""
        for index in parse_indexes(indexes):
            request = EnrollRequest(self.cluster.keyed_run.build_enrollment(index))
            await self._reader.session.call_replica(ENROLL, request)

    async def upload(self, host_index, node_name, variant="honest"):
        """Send the host's update for round 1 once. The variant `other` is the next host's."""
        run, index = self.cluster.run, int(host_index)
        sequential_run = SequentialRun(run.manifest.recipe, WholeDataset(TEST_TEXT))
        execution = sequential_run.execute_slot(index + (variant == "other"))
        slot = Slot(1, sequential_run.weights.digest, index)
        upload = StripeUpload(
            self.cluster.keyed_run.sign_as(index, build_header(run.run_id, slot, index, execution)),
            MerkleTree(execution.stripe_digests).build_proof(0),
            memoryview(execution.stripe_payloads[0]),
            wait_ms=CALL_TIMEOUT_MS // 2,
        )
        try:
            return [(await self._call_node(node_name, UPLOAD_STRIPE, upload)).status]
        except RequestError as error:
            return [error.code]

    async def partition(self, names):
        """Cut these nodes off from the others. Clients still reach them."""
        minority = names.split(",")
        majority = [name for name in self.cluster.node_names if name not in minority]
        self.cluster.network.partition(minority, majority)

    async def heal(self):
        self.cluster.network.heal()

    async def crash_leader(self):
        """Cut the leader's power, and start it again."""
        name = (await self._reader.fetch_status()).leader_name
        self.cluster.kill_process(name)
        self.cluster.start_node(name)

    async def wait_rounds(self, round_count):
        await asyncio.sleep(float(round_count) * self.cluster.run.manifest.policy.round_ms / 1000)

    async def wait_until(self, *conditions):
        """Wait until these fields of the ledger state have these values."""
        values = [item.split("=") for item in conditions]
        await self.cluster.wait_for_state(
            lambda state: all(getattr(state, name) == int(value) for name, value in values)
        )

    async def start_readers(self):
        """From now on, poll every replica for the checkpoints of all rounds."""
        for name in self.cluster.replica_names:
            self._reader_tasks.append(asyncio.create_task(self._poll_replica(name)))

    async def show_reads(self):
        mixed = [key for key, digests in self._shown_digests.items() if len(digests) > 1]
        digests_by_round = defaultdict(set)
        for (_, round_number), digests in self._shown_digests.items():
            digests_by_round[round_number] |= digests
        changed = sorted(number for number, items in digests_by_round.items() if len(items) > 1)
        return [
            f"epochs: {sorted({epoch for epoch, _ in self._shown_digests})}",
            f"rounds whose checkpoint differs between epochs: {changed}",
            f"rounds with two checkpoints in one epoch: {mixed}",
        ]

    async def show_rounds(self):
        """Print the rounds of the lineage, and the hosts of each that has committed."""
        self._reader.session.observe_position(self.cluster.observer.state.position)
        status, descriptions = await self._reader.fetch_status(), {}
        for number in range(1, status.head_round + 1):
            reply = await self._reader.fetch_round(number)
            summary, hosts = reply.summary, sorted(i.body.slot.host_index for i in reply.headers)
            audited = f"{summary.reexecuted_count} audited" if summary.phase == "final" else ""
            descriptions[number] = f"{summary.phase:9} hosts {hosts} {audited}".rstrip()
        lines = [f"epoch {status.position.epoch}"]
        for description, group in groupby(descriptions, descriptions.get):
            first, *others = group
            span = f"rounds {first}-{others[-1]}" if others else f"round {first}"
            lines.append(f"{span:12} {description}")
        return lines

    async def show_blocker(self):
        return [(await self._reader.fetch_status()).waiting_for.message]

    async def show_convictions(self):
        convictions = (await self._reader.fetch_incidents()).list_all_convictions()
        return [
            f"host {item.participant_index}: {item.offence} in round {item.slot.round_number}"
            for item in convictions
        ] or ["none"]

    async def replay(self):
        """Compare each final checkpoint with that of one process that trains the same hosts."""
        final_rounds = self.cluster.observer.final_rounds
        hosts = [[item.host_index for item in final.contributions] for final in final_rounds]
        assert_final_lineage(self.cluster, hosts)
        return [f"equal checkpoints: {len(final_rounds)}"]

    async def _call_node(self, node_name, endpoint, request):
        return await self._transport.call(node_name, endpoint, request, timeout_ms=CALL_TIMEOUT_MS)

    async def _poll_replica(self, name):
        while True:
            with suppress(UnavailableError):
                reply = await self._call_node(name, LIST_ROUNDS, RoundsRead())
                for item in filter(lambda item: item.checkpoint_digest, reply.rounds):
                    key = reply.position.epoch, item.round_number
                    self._shown_digests[key].add(item.checkpoint_digest)
            await asyncio.sleep(READ_INTERVAL_MS / 1000)


def run_transcript(text):
    """Return `text` with the actual output below each command. The first one is `create_run`."""
    source = [line for line in text.splitlines() if not line.startswith(INDENT)]
    creation = next(line for line in source if line.startswith("> create_run"))
    interpreter, lines = Interpreter(*creation.split()[2:]), []

    async def run_commands():
        interpreter.cluster.start_nodes()
        for line in source:
            lines.append(line)
            if line.startswith(">") and line != creation:
                command, *arguments = line[1:].split()
                output = await getattr(interpreter, command)(*arguments)
                lines.extend(INDENT + item for item in output or ())

    interpreter.cluster.loop.run(run_commands())
    return "\n".join(lines) + "\n"


@pytest.mark.parametrize("path", PATHS, ids=lambda path: path.stem)
def test_transcript(path):
    assert run_transcript(expected := path.read_text()) == expected


if __name__ == "__main__":
    for transcript_path in PATHS:
        transcript_path.write_text(run_transcript(transcript_path.read_text()))
