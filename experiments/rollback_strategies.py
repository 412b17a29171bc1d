"""Time the alternatives to the rollback design. See journal/rollback-strategies.md.

Run it as `python -m experiments.rollback_strategies`. Hosts 0 and 1 each equivocate about round 1,
`--gap-seconds` apart. Batching withholds proofs until `--batch-seconds` after the first of a
batch. The result is the time from the first proof until the head is re-derived without both.
"""

import argparse
import asyncio
import time

import uvloop

from benchmarks.audited_run import check_head_checkpoint, start_audited_run
from benchmarks.reporting import print_result
from benchmarks.rollback import build_settings, create_rollback_parser, send_equivocation
from roundledger.ledger.audits.pardons import list_offenders
from roundledger.protocol.api.participation import SUBMIT_ORDER, OrderRequest
from roundledger.protocol.orders import Revoke


async def measure_strategy(options: argparse.Namespace) -> dict[str, object]:
    async with start_audited_run(build_settings(options), options.client_processes) as started:
        local_run, _, specs = started
        observer = local_run.observer
        await observer.wait_for_state(lambda state: state.head_round == options.rounds)
        if options.auditors_recompute:
            # A revoked host's slot goes to a substitute at once, and only auditors remain.
            await local_run.fleet.stop_participants(range(options.hosts))
            order = local_run.owner.sign_order(Revoke(tuple(range(options.hosts))))
            await local_run.connection.session.call_replica(SUBMIT_ORDER, OrderRequest(order))

        async def send_proof(host_index: int, delay_seconds: float) -> None:
            await asyncio.sleep(delay_seconds)
            await send_equivocation(local_run, specs[host_index])

        gap, batch, start_seconds = options.gap_seconds, options.batch_seconds, time.monotonic()
        # A batch closes `batch` seconds after its first proof.
        await asyncio.gather(
            send_proof(0, batch), send_proof(1, batch if gap <= batch else gap + batch)
        )
        state = await observer.wait_for_state(
            lambda state: len(list_offenders(state)) == 2 and state.head_round == options.rounds
        )
        seconds = time.monotonic() - start_seconds
    check_head_checkpoint(state, list(range(2, options.hosts)))
    recomputed_count = state.next_contribution_id - options.hosts * options.rounds
    return {"seconds": round(seconds, 2), "recomputed_contributions": recomputed_count}


def main() -> None:
    parser = create_rollback_parser(__doc__)
    parser.add_argument("--auditors-recompute", action="store_true", help="instead of the hosts")
    parser.add_argument("--gap-seconds", type=float, default=0, help="between the two proofs")
    parser.add_argument("--batch-seconds", type=float, default=0, help="the length of a batch")
    options = parser.parse_args()
    print_result(uvloop.run(measure_strategy(options)), options.json)


if __name__ == "__main__":
    main()
