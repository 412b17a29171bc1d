"""Requests besides those of the participants. The monitor checks every reply."""

import asyncio
import tempfile
from contextlib import suppress
from pathlib import Path

from msgspec import structs

from roundledger.protocol import entries
from roundledger.protocol.api import browsing, ownership, reads, stripes
from roundledger.protocol.api.common import Read
from roundledger.protocol.manifest import Coverage
from roundledger.protocol.orders import (
    AmendAuditPolicy,
    AmendTiming,
    Pardon,
    Pause,
    Reinstate,
    Resume,
    Revoke,
)
from roundledger.protocol.replies import InvalidRequestError, RequestError
from roundledger.verify.exporting.export import export_run
from roundledger.verify.replaying.replay import replay_export
from tests.simulation.checkers import ViolationError, require_equal
from tests.simulation.configuration import draw_audit_policy
from tests.simulation.simulation import POLL_INTERVAL_MS, PROGRESS_TIMEOUT_MS

MEAN_REQUEST_INTERVAL_MS = 80
REQUEST_TIMEOUT_MS = 2_000
# The requests that race with each conviction and finalization, and the time that they spread over.
BURST_REQUEST_COUNT = 4
BURST_DURATION_MS = 30


class RandomClient:
    """Sends random reads, and repeats of any earlier upload, to random nodes."""

    def __init__(self, simulation, random):
        self._simulation = simulation
        self._random = random
        self._timeline = simulation.monitor.timeline
        self._transport = simulation.network.create_transport("reader")

    async def run(self):
        self._simulation.monitor.entry_listeners.append(self._start_burst)
        while True:
            await asyncio.sleep(self._random.expovariate(1000 / MEAN_REQUEST_INTERVAL_MS))
            self._simulation.loop.create_task(self._send_request(delay_ms=0))

    def _start_burst(self, command):
        if isinstance(
            command, entries.RecordVerdict | entries.RecordEquivocation | entries.Finalize
        ):
            process = self._simulation.loop.create_process("reader")
            for _ in range(BURST_REQUEST_COUNT):
                process.create_task(self._send_request(self._random.uniform(0, BURST_DURATION_MS)))

    async def _send_request(self, delay_ms):
        await asyncio.sleep(delay_ms / 1000)
        requests = self._random.choice(
            [self._list_reads, self._list_downloads, self._list_repeats]
        )()
        if requests:
            names, endpoint, request = self._random.choice(requests)
            with suppress(RequestError):
                name = self._random.choice(names)
                await self._transport.call(name, endpoint, request, timeout_ms=REQUEST_TIMEOUT_MS)

    def _list_reads(self):
        random, state = self._random, self._timeline.states[-1]
        log_index = len(self._timeline.states) - 1
        round_number = random.randint(1, state.last_opened_round + 1)
        conditions = {
            "min_log_index": random.choice([0, log_index]),
            "epoch": random.choice([None, state.epoch, random.randint(0, state.epoch)]),
        }
        requests = [
            (reads.GET_STATUS, Read(**conditions)),
            (reads.GET_INCIDENTS, Read(**conditions)),
            (reads.LIST_ROUNDS, reads.RoundsRead(**conditions)),
            (reads.READ_ENTRIES, reads.EntriesRead(max(1, log_index - 2), **conditions)),
            (reads.GET_ROUND, reads.RoundRead(round_number, **conditions)),
            (reads.GET_PARTICIPANT, reads.ParticipantRead(round_number, **conditions)),
            (browsing.LIST_ROUND_SLOTS, browsing.RoundSlotsRead(round_number, **conditions)),
            (browsing.LIST_HOST_SLOTS, browsing.HostSlotsRead(0, **conditions)),
            (reads.GET_CERTIFICATE, reads.CertificateRead(**conditions)),
            (ownership.GET_TAKEDOWNS, Read(**conditions)),
            (ownership.LIST_ORDERS, ownership.OrdersRead(**conditions)),
            (reads.GET_INCLUSION_PROOF, reads.InclusionRead(round_number, 0, **conditions)),
        ]
        return [(self._simulation.replica_names, *request) for request in requests]

    def _list_downloads(self):
        head = self._random.choice(self._timeline.states[-30:]).head
        return list(iterate_downloads(self._simulation, head))

    def _list_repeats(self):
        uploads = list(self._simulation.monitor.oracle.uploads.values())
        return [
            (
                self._simulation.monitor.durability.stripe_groups[upload.proof.leaf_index],
                stripes.UPLOAD_STRIPE,
                structs.replace(upload, min_log_index=0, wait_ms=0),
            )
            for upload in self._random.choice([uploads, uploads[-3:]])
        ]


def iterate_downloads(simulation, attempt):
    """Yield (group, endpoint, request) for each object of `attempt` and its parents."""
    groups, final_round = simulation.monitor.state.groups, simulation.monitor.state.final_round
    while number := attempt.round_number:
        seal_index = attempt.commit.seal_index if number > final_round else None
        for index, result in enumerate(attempt.commit.results):
            names = groups[index].member_names
            yield names, stripes.GET_WEIGHTS, stripes.ObjectRead(index, number, result.weights)
            yield names, stripes.GET_DELTA, stripes.ObjectRead(index, number, result.delta)
            request = stripes.UpdatesRead(index, number, result.aggregate, seal_index)
            yield names, stripes.GET_UPDATES, request
        attempt = attempt.parent


async def read_every_copy(simulation):
    """Require each live node to serve everything that it stores about the final rounds."""
    head = simulation.monitor.timeline.states[-1].head
    numbers = range(1, head.round_number + 1)
    transport = simulation.network.create_transport("reader")

    async def read_copy(name, endpoint, request):
        for _ in range(PROGRESS_TIMEOUT_MS // POLL_INTERVAL_MS):
            try:
                return await transport.call(name, endpoint, request, timeout_ms=REQUEST_TIMEOUT_MS)
            except RequestError as error:
                message = f"{name} does not serve {endpoint.name}: {error}"
            await asyncio.sleep(POLL_INTERVAL_MS / 1000)
        raise ViolationError("repair", message)

    requests = [
        *iterate_downloads(simulation, head),
        *((simulation.replica_names, reads.GET_ROUND, reads.RoundRead(n)) for n in numbers),
        (simulation.replica_names, reads.GET_CERTIFICATE, reads.CertificateRead()),
    ]
    await asyncio.gather(
        *(
            read_copy(name, endpoint, request)
            for names, endpoint, request in requests
            for name in names
            if name in simulation.nodes
            and not simulation.monitor.retention.may_lack_object(request)
        )
    )


async def replay_offline(simulation):
    with tempfile.TemporaryDirectory() as directory:
        root = Path(directory) / "export"
        async with asyncio.timeout(PROGRESS_TIMEOUT_MS / 1000):
            await export_run(simulation.create_session("reader"), simulation.run, root)
        report = replay_export(root, simulation.run.manifest.owner_key)
    final_run = simulation.monitor.oracle.lineage[simulation.monitor.state.final_round]
    expected_digest = final_run.checkpoint.compute_digest()
    require_equal(report.final_checkpoint_digest, expected_digest, "P3", "the replayed checkpoint")


async def pause_run(injector):
    injector.record_fault("paused_run")
    await injector.simulation.submit_order(Pause())
    await injector.hold_fault()
    await injector.simulation.submit_order(Resume())


async def revoke_participant(injector):
    simulation = injector.simulation
    if enrolled_indexes := list(simulation.monitor.state.participants):
        indexes = (injector.random.choice(enrolled_indexes),)
        injector.record_fault("revocation", indexes)
        await simulation.submit_order(Revoke(indexes))
        await injector.hold_fault()
        try:
            await simulation.submit_order(Reinstate(indexes))
        except InvalidRequestError:
            if indexes[0] not in simulation.monitor.timeline.conviction_indexes:
                raise


async def pardon_offender(injector):
    """The key starts again with the same behaviours, so it may offend again."""
    simulation = injector.simulation
    if simulation.run.manifest.rules.allows_pardons and simulation.monitor.state.convictions:
        index = injector.random.choice(sorted(simulation.monitor.state.convictions))
        # The ledger refuses a pardon while the referee is checking the key's work.
        with suppress(InvalidRequestError):
            await simulation.submit_order(Pardon((index,)))
            injector.record_fault("pardon", index)
            names = [name for name, item in simulation.participant_indexes.items() if item == index]
            injector.kill_processes(names, loses_power=False)
            injector.start_processes(names)


def _is_weaker(policy, current):
    return (
        policy.sample_ppm < current.sample_ppm
        or policy.repeat_ppm < current.repeat_ppm
        or policy.screen_count < current.screen_count
        or policy.coverage_rounds > current.coverage_rounds
        or current.coverage not in (Coverage.NONE, policy.coverage)
    )


async def amend_audit_policy(injector):
    """Only a version 1 run refuses one, if it is weaker and some round is not final."""
    simulation, policy = injector.simulation, draw_audit_policy(injector.random)
    states = simulation.monitor.timeline.states
    first_index = len(states) - 1
    injector.record_fault("amendment")
    try:
        await simulation.submit_order(AmendAuditPolicy(policy))
    except InvalidRequestError as error:
        is_justified = simulation.run.manifest.format_version == 1 and any(
            state.final.round_number < state.last_opened_round
            and _is_weaker(policy, state.terms.audit_policy)
            for state in states[first_index:]
        )
        if not (is_justified and "a version 1 run would apply the weaker" in str(error)):
            raise


async def amend_timing(injector):
    """Each duration becomes one to three times that of the manifest."""
    manifest, random = injector.simulation.run.manifest, injector.random
    if manifest.rules.allows_amendments:
        durations_ms = [getattr(manifest.policy, name) for name in AmendTiming.__struct_fields__]
        timing = AmendTiming(*(value * random.randint(1, 3) for value in durations_ms))
        injector.record_fault("timing_amendment", timing)
        await injector.simulation.submit_order(timing)


async def audit_unassigned(injector):
    """An auditor re-executes a contribution of its choice, final or not. It prefers fakes."""
    simulation, monitor = injector.simulation, injector.simulation.monitor
    attempts = monitor.timeline.lineage
    headers = [item.header for attempt in attempts for item in attempt.slots.values()]
    headers = list(filter(monitor.oracle.is_fake, headers)) or headers
    auditor_names = [
        name
        for name, index in simulation.participant_indexes.items()
        if name in simulation.processes and index in monitor.state.active_auditors
    ]
    if headers and auditor_names:
        name, slot = injector.random.choice(auditor_names), injector.random.choice(headers).slot
        participant = simulation.participants_by_name[name].participant
        injector.record_fault("unassigned_audit", name, slot.round_number, slot.host_index)

        async def audit_slot():
            with suppress(RequestError):
                await participant.audit_contribution(slot.round_number, slot.host_index)

        simulation.processes[name].start(audit_slot())


# They have the signature of a fault, and are scheduled like one.
INTERVENTIONS = (
    pause_run,
    revoke_participant,
    pardon_offender,
    amend_audit_policy,
    audit_unassigned,
)
