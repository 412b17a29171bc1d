"""A fleet in which every execution takes time, and that has colluding and silent volunteers.

In other seeds an execution ends within milliseconds, so few faults meet one in progress.
"""

import dataclasses

from msgspec.structs import replace

from roundledger.harness import behaviors
from roundledger.protocol.manifest import MILLION
from tests.simulation.configuration import RELIABLE_HOST_COUNT, ParticipantPlan

# The ranges of execution times, in round lengths.
RELIABLE_COMPUTE_SHARES = (0.1, 0.4)
OTHER_COMPUTE_SHARES = (0.1, 0.8)
REFEREE_COMPUTE_SHARES = (0.1, 1.5)


def add_paced_fleet(configuration, random):
    policy = configuration.policy

    def draw_compute_ms(shares):
        return int(random.uniform(*shares) * policy.round_ms)

    def draw_plans(max_count, *plan_behaviors):
        plan = ParticipantPlan(is_auditor=True, behaviors=plan_behaviors)
        return [plan] * random.randint(0, max_count)

    silence = (
        behaviors.IgnoreAudits(first_round=random.randint(1, 4)),
        behaviors.IgnoreSubstitutions(),
    )
    plans = [
        *configuration.participants[: RELIABLE_HOST_COUNT + 3],
        *draw_plans(2),
        *draw_plans(2, *silence),
        *draw_plans(2, behaviors.PassFakes()),
        *draw_plans(2, behaviors.CorruptOperation(first_round=random.randint(1, 4))),
    ]
    paced_plans = []
    for plan in plans:
        shares = RELIABLE_COMPUTE_SHARES if plan.is_reliable else OTHER_COMPUTE_SHARES
        paced_plans.append(dataclasses.replace(plan, compute_ms=draw_compute_ms(shares)))
    audit = replace(policy.audit, sample_ppm=random.choice([MILLION, 50_000]))
    return dataclasses.replace(
        configuration,
        policy=replace(policy, audit=audit),
        participants=tuple(paced_plans),
        referee_compute_ms=draw_compute_ms(REFEREE_COMPUTE_SHARES),
    )
