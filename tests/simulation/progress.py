"""Bounded progress: silent and slow keys may delay a run only by a few round lengths.

No node fails and the owner revokes nobody. Every execution takes time, also on the referee, and
all timeouts have their default ratio to the round length.
"""

import asyncio
import dataclasses

from msgspec.structs import replace

from roundledger.harness import behaviors
from roundledger.protocol import entries
from roundledger.protocol.manifest import MILLION, AuditPolicy, Policy
from tests.simulation.adversaries import DelayOthersWork
from tests.simulation.configuration import ParticipantPlan

ROUND_MS = 1_000
ROUND_COUNT = 14
RELIABLE_KEY_COUNT = 8
MAX_UNRESPONSIVE_KEY_COUNT = 6
# In round lengths: without a commit while a round remains, and without any commit or finalization.
MAX_COMMIT_GAP = 10
MAX_FINALITY_GAP = 16


def add_unresponsive_keys(configuration, random):
    def build_plan(*plan_behaviors, compute_ms=None):
        compute_ms = compute_ms or random.randint(ROUND_MS // 10, ROUND_MS // 3)
        return ParticipantPlan(is_auditor=True, behaviors=plan_behaviors, compute_ms=compute_ms)

    fake_round = random.randint(3, 6)
    # Departures leave slots to substitutes, and a late fake taints the next round.
    others = [
        build_plan(behaviors.Leave(fake_round + 1)),
        build_plan(behaviors.Leave(fake_round + 2)),
        build_plan(
            behaviors.CorruptOperation(first_round=fake_round),
            random.choice([behaviors.StaySilent(), behaviors.DelayMoves()]),
            compute_ms=ROUND_MS * 85 // 100,
        ),
    ]
    first_round = random.randint(1, 4)
    tactic = random.choice(
        [
            [behaviors.IgnoreSubstitutions()],
            [behaviors.IgnoreAudits(first_round=first_round), behaviors.IgnoreSubstitutions()],
            [DelayOthersWork(random.choice([2, 5, 50]) * ROUND_MS * 9 // 10)],
            [behaviors.ChallengeFalsely(first_round=first_round), behaviors.DelayMoves()],
        ]
    )
    # They are the fastest at their own slots, which attracts the work of others.
    unresponsive = [build_plan(*tactic, compute_ms=1)] * random.randint(
        1, MAX_UNRESPONSIVE_KEY_COUNT
    )
    return dataclasses.replace(
        configuration,
        policy=_build_policy(configuration.policy, random),
        participants=(*(build_plan() for _ in range(RELIABLE_KEY_COUNT)), *others, *unresponsive),
        referee_compute_ms=ROUND_MS // 2,
        replica_count=1,
        stripe_groups=((0,),),
        uses_decoder=False,
    )


def _build_policy(drawn_policy, random):
    defaults = Policy()
    fields = {name: getattr(defaults, name) for name in Policy.__struct_fields__}
    fields |= {
        name: value * ROUND_MS // defaults.round_ms
        for name, value in fields.items()
        if name.endswith("_ms")
    }
    audit = AuditPolicy(sample_ppm=random.choice([MILLION, MILLION, 50_000]), screen_count=1)
    return replace(drawn_policy, **fields | {"last_round": ROUND_COUNT, "audit": audit})


async def check_bounded_progress(simulation):
    state, loop = simulation.monitor.state, simulation.loop
    last_times = {entries.Commit: loop.get_true_time(), entries.Finalize: 0}

    def record_time(command):
        if type(command) in last_times:
            last_times[type(command)] = loop.get_true_time()

    simulation.monitor.entry_listeners.append(record_time)
    while not state.is_run_complete:
        await asyncio.sleep(ROUND_MS / 1000)
        if state.head_round < ROUND_COUNT:
            subject, last_time, max_gap = "commit", last_times[entries.Commit], MAX_COMMIT_GAP
        else:
            subject, last_time, max_gap = "finalization", max(last_times.values()), MAX_FINALITY_GAP
        if loop.get_true_time() - last_time > max_gap * ROUND_MS / 1000:
            await simulation.report_stall(f"a {subject}, for {max_gap} round lengths")
    simulation.monitor.counts["progress_despite_unresponsive_keys"] += 1
