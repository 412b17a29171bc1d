"""A scripted parent whose verdicts arrive during the faults, and the run's own retirement."""

import asyncio
import dataclasses
from contextlib import suppress

from msgspec.structs import replace

from roundledger.protocol.api import reads, related_runs
from roundledger.protocol.contributions import Slot
from roundledger.protocol.history import Advisory, ChainLink
from roundledger.protocol.manifest import PolicyV2
from roundledger.protocol.orders import Retire
from roundledger.protocol.replies import InvalidRequestError, Position
from roundledger.protocol.rpc import Service
from tests.simulation.network import SimulatedNetwork
from tests.support.related_runs import (
    build_finalization,
    build_successor,
    build_verdict,
    sign_closing,
    sign_report,
)

PARENT_URL = "https://parent.invalid"


class ScriptedParent:
    def __init__(self, keyed_run):
        self.keyed_run = keyed_run
        self.finalization = build_finalization(keyed_run)
        self.verdicts = ()
        self.successor = build_successor(keyed_run, self.finalization, [PARENT_URL])

    def serve_verdicts(self, simulation):
        async def get_verdicts(_):
            fields = {"finalization": self.finalization, "verdicts": self.verdicts}
            return related_runs.VerdictsReply(Position(0, 1), sign_report(self.keyed_run, **fields))

        network, service = SimulatedNetwork(simulation.loop), Service(lambda: Position(0, 1))
        service.bind(related_runs.GET_VERDICTS, get_verdicts)
        network.loss_rate, network.long_delay_rate = 0.1, 0.1
        network.attach("parent", service)
        simulation.related_nodes[PARENT_URL] = network, "parent"


def add_parent(configuration, random):
    """Only a version 2 run logs its parent."""
    return dataclasses.replace(configuration, has_parent=isinstance(configuration.policy, PolicyV2))


async def prove_fake_in_parent(injector):
    """Its executor is one of the run's cheaters, if there is any."""
    simulation, random = injector.simulation, injector.random
    if not (parent := simulation.parent):
        return
    plans = simulation.configuration.participants
    index = random.choice([i for i, plan in enumerate(plans) if not plan.is_honest] or [len(plans)])
    slot, log_index = Slot(1, random.randbytes(32), index), len(parent.verdicts) + 2
    injector.record_fault("parent_verdict", index)
    invite_key = simulation.build_invitation(index).invite.body.invite_key
    flags = {"has_false_pass": random.random() < 0.5}
    flags |= {"is_pardoned": (draw := random.random()) < 0.2, "is_on_probation": 0.1 < draw < 0.6}
    parent.verdicts += (build_verdict(parent.keyed_run, slot, log_index, invite_key, **flags),)
    parent.finalization = replace(
        parent.finalization,
        as_of=ChainLink(log_index, bytes(32)),
        advisories=(*parent.finalization.advisories, Advisory(log_index, slot, index)),
    )


async def close_runs(simulation):
    """Every verdict of the parent must arrive. Then the owner closes the parent and this run."""
    session, state = simulation.create_session("owner"), simulation.monitor.state

    async def submit_closing(keyed_run, finalization):
        closing = sign_closing(keyed_run, finalization, advisories=finalization.advisories)
        await session.call_replica(
            related_runs.SUBMIT_CLOSING, related_runs.ClosingRequest(closing)
        )

    async def retire_run():
        while not state.is_retired:
            with suppress(InvalidRequestError):  # A referee is still at work.
                await simulation.submit_order(Retire())
            await asyncio.sleep(0.5)

    if parent := simulation.parent:
        logged, expected = simulation.monitor.timeline.parent_advisories, parent.verdicts
        await simulation.wait_for_ledger(lambda: len(logged) == len(expected), "the parent's fakes")
        await submit_closing(parent.keyed_run, parent.finalization)
    await simulation.limit_duration(retire_run(), "the retirement")
    reply = await session.call_replica(reads.GET_CERTIFICATE, reads.CertificateRead())
    if parent:
        await submit_closing(simulation.keyed_run, reply.certificate.finalization)
    simulation.monitor.counts["retirement"] += 1
