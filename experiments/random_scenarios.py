"""Print a load-test scenario with a random fleet, policy, adversaries and faults.

python -m experiments.random_scenarios SEED > scenario.toml

Four consecutive seeds cover both audit policies under both kinds of re-derivation.
"""

import argparse
import json
from random import Random

ROUND_SECONDS = 3
# The median execution time of each fifth of the fleet, as a share of a round.
COMPUTE_SHARES = (0.18, 0.26, 0.36, 0.49, 0.68)
FAKE_KINDS = (
    "corrupt_operation",
    "skip_step",
    "use_stale_weights",
    "falsify_commitment",
    "randomize_update",
    "copy_update",
)
TACTICS = ("stay_silent", "delay_moves", "contradict_commitment")
SPARSE_CODEC = {"entries_per_chunk": 57, "value_bits": 1}
TRAINING_SETTINGS = (
    {"program": "synthetic", "program_settings": {"parameter_count": 20_000}},
    # Too large for the replicas to attach its deltas.
    {"program": "synthetic", "program_settings": {"parameter_count": 200_000}},
    {
        "program": "synthetic",
        "program_settings": {"parameter_count": 200_000},
        "update_codec": {"name": "balanced", **SPARSE_CODEC},
        "delta_codec": {"name": "top_k", **SPARSE_CODEC},
    },
    {"program_settings": {"width": 32, "layer_count": 1, "shard_count": 600}},
)
PARTITIONS = ("isolate", "block_outgoing", "block_incoming")


def create_group(name, count, compute_share, *behaviors, **settings):
    return {
        "name": name,
        "count": count,
        "role": "both",
        "compute_seconds": round(compute_share * ROUND_SECONDS, 3),
        "compute_spread": 0.1,
        "behaviors": behaviors,
        **settings,
    }


def draw_participants(random, host_count, last_round):
    def draw_behavior(kind, **settings):
        return {"kind": kind, "first_round": random.randint(2, last_round - 4), **settings}

    churn = {"dropout_rate": 0.08, "straggler_rate": 0.03, "lost_reply_rate": 0.01}
    small_count = max(2, host_count // 30)
    phase = random.choice(("open", "committed", "final"))
    silence = {"kind": "ignore_audits"}, {"kind": "ignore_substitutions"}
    fake_kind, substitute_kind = random.sample(FAKE_KINDS, 2)
    return [
        *(
            create_group(f"hosts-{index}", host_count // len(COMPUTE_SHARES), share, **churn)
            for index, share in enumerate(COMPUTE_SHARES)
        ),
        create_group("clones", 3, 0.3, clone_count=1, retry_count=2, kill_rate=0.1),
        create_group("leavers", small_count, 0.3, leave_round=random.randint(4, last_round)),
        create_group("joiners", small_count, 0.3, join_round=random.randint(2, last_round - 4)),
        create_group("absentees", small_count, 0.3),
        create_group(
            "slow-links", 2, 0.2, download_bytes_per_second=100_000, round_trip_seconds=0.2
        ),
        create_group("silent", small_count, 0.1, *silence),
        create_group("colluders", small_count, 0.1, {"kind": "pass_fakes"}),
        create_group("partners", 2, 0.2, draw_behavior("corrupt_operation")),
        create_group(
            "late-cheater", 1, 0.7, draw_behavior(fake_kind), {"kind": random.choice(TACTICS)}
        ),
        create_group("substitute", 1, 0.02, draw_behavior(substitute_kind, timing="as_substitute")),
        create_group("equivocator", 1, 0.3, draw_behavior("equivocate", phase=phase)),
        create_group("accuser", 1, 0.2, draw_behavior("challenge_falsely")),
        create_group("guesser", 1, 0.2, {"kind": random.choice(("guess_passes", "copy_passes"))}),
    ]


def draw_client_faults(random, last_round):
    """Return the faults that need no control of the nodes."""

    def draw_fault(kind, **settings):
        return {
            "kind": kind,
            "event": random.choice(("open", "accept", "commit")),
            "round": random.randint(2, last_round - 2),
            "duration_seconds": random.choice((2, 7, 14)),
            **settings,
        }

    order = random.choice(
        (
            draw_fault("revoke", targets=["hosts-0"]),
            draw_fault("pause_run"),
            draw_fault("amend_audits", audits={"audit_rate": 0.3, "repeat_rate": 0.5}),
        )
    )
    return [order, draw_fault(random.choice(("kill", "pause")), targets=["absentees", "hosts-1"])]


def draw_node_faults(random, last_round):
    def draw_fault(kinds, targets, event, **settings):
        return {
            "kind": random.choice(kinds),
            "targets": [random.choice(targets)],
            "event": event,
            "after_seconds": random.choice((0, 0, 0.05, 0.5)),
            "duration_seconds": random.choice((0.5, 2, 5, 9)),
            **settings,
        }

    crashes = ("kill", "power_loss", "pause")
    leaders = ("leader", "leader-machine", "minority")
    faults = [
        draw_fault(PARTITIONS, leaders, "dispute"),
        draw_fault(crashes, leaders, "conviction"),
        draw_fault(crashes + PARTITIONS, leaders, "rollback", epoch=2),
    ]
    # Only one fault loses data, so a majority always keeps its disks.
    loss_round = random.randint(6, last_round - 2)
    kind, settings = random.choice(
        (
            ("wipe", {}),
            ("restore", {"copy_round": loss_round - 4}),
            ("flip_bits", {"bit_count": 20}),
        )
    )
    faults.append(draw_fault([kind], leaders[1:], "commit", round=loss_round, **settings))
    for round_number in random.sample(range(2, last_round), 3):
        kinds, targets, settings = random.choice(
            (
                (crashes, ("all", "minority", "referee-0"), {}),
                (PARTITIONS, (*leaders, "follower-1-machine"), {}),
                (["full_disk"], leaders, {}),
                (["slow_cpu"], leaders, {"slowdown_factor": 8}),
                (["slow_disk", "slow_network"], leaders, {"latency_seconds": 0.2}),
            )
        )
        event = random.choice(("accept", "seal", "commit", "passes", "finalize"))
        faults.append(draw_fault(kinds, targets, event, round=round_number, **settings))
    return faults


def draw_scenario(seed, host_count, last_round, *, has_node_faults):
    random = Random(seed)
    training = random.choice(TRAINING_SETTINGS)
    rounds = {
        "round_seconds": ROUND_SECONDS,
        "last_round": last_round,
        "rederivation": ("selective", "full")[seed // 2 % 2],
        **random.choice(({}, {"history_bound": 6, "backlog_bound": 3})),
    }
    audits = {"audit_rate": 0.05, "coverage": random.choice(("block", "latest"))}
    cluster = {"replica_count": random.choice((3, 5)), "referee_count": random.choice((1, 3))}
    return {
        "seed": seed,
        "run": {
            "training": {**training, "stripe_count": random.choice((1, 2))},
            "rounds": rounds,
            "audits": audits if seed % 2 else {},
            "cluster": cluster,
        },
        "participants": draw_participants(random, host_count, last_round),
        "readers": [{"count": host_count, "hot_rate": 0.5}],
        "faults": draw_client_faults(random, last_round)
        + (draw_node_faults(random, last_round) if has_node_faults else []),
    }


def format_scenario(scenario):
    # With these separators, a JSON object is an inline table of TOML.
    return "\n".join(
        f"{name} = {json.dumps(value, separators=(', ', ' = '))}"
        for name, value in scenario.items()
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("--hosts", type=int, default=150, help="the number of ordinary hosts")
    parser.add_argument("--rounds", type=int, default=16, help="the last round, at least 8")
    parser.add_argument("--attach", action="store_true", help="omit the faults of nodes")
    arguments = parser.parse_args()
    scenario = draw_scenario(
        arguments.seed, arguments.hosts, arguments.rounds, has_node_faults=not arguments.attach
    )
    print(format_scenario(scenario))
