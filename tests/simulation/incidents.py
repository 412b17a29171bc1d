"""Several keys start to compute one wrong value, and the referee cannot check all their work."""

import dataclasses

from msgspec.structs import replace

from roundledger.harness import behaviors
from roundledger.protocol.manifest import MILLION, AuditPolicy
from tests.simulation.configuration import RELIABLE_HOST_COUNT, ParticipantPlan

# The range of the referee's time for one execution, in round lengths.
REFEREE_COMPUTE_SHARES = (0.5, 2)


def add_incident(configuration, random):
    policy = configuration.policy
    # The default policy, under which idle auditors raise the repeat rate.
    policy = replace(policy, audit=random.choice([policy.audit, AuditPolicy(sample_ppm=MILLION)]))

    def draw_plan():
        first_round = random.randint(2, 5)
        as_auditor = random.choice([behaviors.ChallengeFalsely, behaviors.PassFakes])
        wrong_value = (
            item(first_round=first_round) for item in (behaviors.CorruptOperation, as_auditor)
        )
        return ParticipantPlan(is_auditor=True, behaviors=tuple(wrong_value))

    faulty_plans = [draw_plan() for _ in range(random.randint(2, 5))]
    return dataclasses.replace(
        configuration,
        policy=replace(policy, window_ms=4 * policy.round_ms, history_bound=random.choice([6, 16])),
        participants=(*configuration.participants[: RELIABLE_HOST_COUNT + 3], *faulty_plans),
        referee_compute_ms=int(random.uniform(*REFEREE_COMPUTE_SHARES) * policy.round_ms),
    )
