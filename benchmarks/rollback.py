"""Time a rollback of the real decoder, from the conviction until the old head is re-derived.

A host takes part in every round and then equivocates about the first. That round keeps the other
contributions, and every later round is recomputed.
"""

from roundledger.ledger.audits.pardons import list_offenders
from roundledger.network.runtime import limit_blas_threads

limit_blas_threads()

# ruff: noqa: E402
import argparse
import multiprocessing
import time
from contextlib import suppress
from functools import cache

import uvloop
from msgspec import structs

from benchmarks.audited_run import (
    BEACON_LENGTH,
    TIMEOUT_SECONDS,
    check_head_checkpoint,
    start_audited_run,
)
from benchmarks.reporting import create_parser, measure_seconds, print_result
from roundledger.client.duties.host import build_header
from roundledger.harness.fleet import choose_process_count
from roundledger.harness.local_run import LocalRun
from roundledger.harness.scripted import ParticipantSpec
from roundledger.ledger.state import LedgerState
from roundledger.network.runtime import count_usable_cores
from roundledger.owner.setup.settings import (
    AuditSettings,
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.protocol.api.stripes import UPLOAD_STRIPE, StripeUpload
from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import DIGEST_BYTES
from roundledger.protocol.manifest import Rederivation
from roundledger.protocol.merkle import MerkleTree
from roundledger.protocol.replies import RequestError
from roundledger.training.dataset import WholeDataset, load_default_text
from roundledger.training.registry import build_recipe
from roundledger.training.sequential import SequentialRun

FLOOR_REPEAT_COUNT = 4
# The target is this multiple of the floor, plus the two allowances.
FLOOR_FACTOR = 1.2
SECONDS_PER_ROUND = 0.3
SECONDS_PER_FAILOVER = 1.5


async def send_equivocation(local_run: LocalRun, spec: ParticipantSpec) -> None:
    """Upload a second, different header for the host's slot of round 1."""
    run, host_index = local_run.owner.run, spec.participant_index
    sequential_run = SequentialRun(run.manifest.recipe, WholeDataset(load_default_text()))
    execution = sequential_run.execute_slot(host_index)
    slot = Slot(1, sequential_run.weights.digest, host_index)
    header = structs.replace(
        build_header(run.run_id, slot, host_index, execution), trace_commitment=bytes(DIGEST_BYTES)
    )
    upload = StripeUpload(
        spec.derive_signing_key().sign(run.run_id, header),
        MerkleTree(execution.stripe_digests).build_proof(0),
        memoryview(execution.stripe_payloads[0]),
    )
    with suppress(RequestError):  # The refusal does not matter: the aggregator keeps the header.
        await local_run.connection.session.call(
            run.manifest.list_group_names(0), UPLOAD_STRIPE, upload
        )


def build_settings(options: argparse.Namespace) -> RunSettings:
    return RunSettings(
        training=TrainingSettings(program_settings={"shard_count": options.hosts}),
        rounds=RoundSettings(
            round_seconds=options.round_seconds,
            window_seconds=TIMEOUT_SECONDS,
            last_round=options.rounds,
            start_host_count=options.hosts,
            min_contributions=options.hosts,
            seal_when_complete=True,
            history_bound=options.rounds,
            # The accepted header is correct, so a selective rollback would recompute nothing.
            rederivation=Rederivation.FULL,
        ),
        audits=AuditSettings(audit_rate=0.05, best_effort=False),
        cluster=ClusterSettings(replica_count=options.replicas, beacon_length=BEACON_LENGTH),
    )


async def run_rollback(options: argparse.Namespace) -> tuple[LedgerState, float]:
    """Return the re-derived state, and the seconds since the conviction."""
    settings = build_settings(options)
    async with start_audited_run(settings, options.client_processes) as (local_run, _, host_specs):
        observer, cluster = local_run.observer, local_run.cluster
        # By (epoch, head round): when the ledger first had that head.
        head_seconds: dict[tuple[int, int], float] = {}
        state = observer.state
        observer.listeners.append(
            lambda _: head_seconds.setdefault((state.epoch, state.head_round), time.monotonic())
        )
        await observer.wait_for_state(lambda state: state.head_round == options.rounds)
        leader_name = await cluster.find_leader()
        await send_equivocation(local_run, host_specs[0])
        if options.kill_leader:
            await observer.wait_for_state(lambda state: is_half_rederived(state, options))
            cluster.kill_nodes(leader_name)
        await observer.wait_for_state(lambda _: (1, options.rounds) in head_seconds)
    return state, head_seconds[1, options.rounds] - head_seconds[1, 0]


def is_half_rederived(state: LedgerState, options: argparse.Namespace) -> bool:
    """Return whether the uploads of the round in the middle of the rollback are arriving."""
    round_ = state.current_round
    is_uploading = round_ and round_.contributions
    return bool(state.epoch and state.head_round >= options.rounds // 2 and is_uploading)


@cache
def load_sequential_run() -> SequentialRun:
    return SequentialRun(build_recipe(), WholeDataset(load_default_text()))


def execute_slot(host_index: int) -> None:
    load_sequential_run().execute_slot(host_index)


def measure_floor_seconds(contribution_count: int) -> float:
    """Return the best time in which all cores execute that many contributions."""
    with multiprocessing.get_context("spawn").Pool(
        count_usable_cores(), execute_slot, (0,)
    ) as pool:
        return min(
            measure_seconds(lambda: pool.map(execute_slot, range(contribution_count), chunksize=4))
            for _ in range(FLOOR_REPEAT_COUNT)
        )


def measure_rollback(options: argparse.Namespace) -> dict[str, object]:
    state, rollback_seconds = uvloop.run(run_rollback(options))
    if (offenders := list_offenders(state)) != [0]:
        raise SystemExit(f"participants {offenders} were convicted, expected [0]")
    check_head_checkpoint(state, list(range(1, options.hosts)))
    recomputed_count = sum(
        contribution.accept_index > state.rollbacks[0].log_index
        for round_ in state.rounds.values()
        for contribution in round_.contributions.values()
    )
    floor_seconds = measure_floor_seconds(recomputed_count)
    target_seconds = (
        FLOOR_FACTOR * floor_seconds
        + SECONDS_PER_ROUND * options.rounds
        + SECONDS_PER_FAILOVER * options.kill_leader
    )
    return {
        "hosts": options.hosts,
        "rounds": options.rounds,
        "replicas": options.replicas,
        "kill_leader": options.kill_leader,
        "recomputed_contributions": recomputed_count,
        "compute_floor_seconds": round(floor_seconds, 3),
        "target_seconds": round(target_seconds, 3),
        "rollback_seconds": round(rollback_seconds, 3),
    }


def create_rollback_parser(description: str | None) -> argparse.ArgumentParser:
    parser = create_parser(description)
    parser.add_argument("--hosts", type=int, default=600, help="number of hosts")
    parser.add_argument("--rounds", type=int, default=4, help="number of rounds rolled back")
    parser.add_argument("--replicas", type=int, default=3, help="replicas, and copies of an update")
    parser.add_argument("--round-seconds", type=float, default=3, help="scales every timeout")
    parser.add_argument(
        "--client-processes", type=int, default=choose_process_count(600), help="for the hosts"
    )
    return parser


def main() -> None:
    parser = create_rollback_parser(__doc__)
    parser.add_argument("--kill-leader", action="store_true", help="kill the leader halfway")
    options = parser.parse_args()
    print_result(measure_rollback(options), options.json)


if __name__ == "__main__":
    main()
