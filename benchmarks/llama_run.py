"""Fine-tune a Hugging Face Llama on a local cluster of `join` processes, with one cheater.

It then uses the commands of a downstream user, and loads the checkpoint in Transformers. With the
default model it needs about 50 GB of memory.
"""

import argparse
import asyncio
import json
import subprocess
import sys
import tempfile
import time
from contextlib import AsyncExitStack
from pathlib import Path

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

from benchmarks.reporting import create_parser, print_progress, print_result
from roundledger.client.enrollment.invitation import format_invitation
from roundledger.harness.behaviors import CorruptOperation
from roundledger.harness.behaviors.base import FakeCreated
from roundledger.harness.local_run import LocalRun, start_local_run
from roundledger.harness.processes import start_child
from roundledger.harness.scripted import ParticipantSpec
from roundledger.ledger.audits.pardons import list_pardons
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.setup import settings
from roundledger.owner.setup.creation import create_run
from roundledger.server.config import NodeSettings
from roundledger.server.referee.settings import RefereeSettings
from roundledger.storage.dataset_shards import ShardedDataset
from roundledger.training.dataset import load_default_text
from roundledger.training.llama.windows import parse_windows
from roundledger.training.registry import load_program

# Rounds seal once every host is in, so this only has to exceed the time of a contribution.
ROUND_SECONDS = 900
CHEATING_ROUND = 2


def create_llama_run(directory: Path, options: argparse.Namespace) -> Owner:
    text_path = directory / "text.txt"
    text_path.write_bytes(load_default_text())
    program_settings = {"context_length": 256, "slot_count": options.hosts + 1}
    run_settings = settings.RunSettings(
        training=settings.TrainingSettings("llama", program_settings=program_settings),
        model=settings.ModelSettings(options.model, (str(text_path),)),
        rounds=settings.RoundSettings(
            round_seconds=ROUND_SECONDS,
            window_seconds=1,
            last_round=options.rounds,
            start_host_count=options.hosts + 1,
            seal_when_complete=True,
        ),
        audits=settings.AuditSettings(audit_rate=1),
        cluster=settings.ClusterSettings(replica_count=options.replicas, beacon_length=4096),
        # By default the referee's re-execution would convict before the game yields its proof.
        nodes=NodeSettings(referee=RefereeSettings(prompt_game_ms=1000 * ROUND_SECONDS)),
    )
    return create_run(directory / "run", run_settings)


def run_command(*arguments: object) -> dict:
    command = [sys.executable, "-m", "roundledger", *map(str, arguments), "--json"]
    return json.loads(subprocess.check_output(command).splitlines()[-1])


def build_cheater(owner: Owner) -> ParticipantSpec:
    """Return a host that negates one weight gradient."""
    operations = load_program(owner.run.manifest.recipe).graph.steps[0].operations
    products = [index for index, item in enumerate(operations) if "multiply_matrices" in item.name]
    behavior = CorruptOperation(operation_index=products[-2], first_round=CHEATING_ROUND)
    (invitation,) = owner.create_invitations(1, is_auditor=False)
    return ParticipantSpec(invitation, (behavior,))


async def fetch_losses(local_run: LocalRun, last_round: int) -> list[float | None]:
    """Return each round's logged loss, once the last round has one."""
    while True:
        replies = [await local_run.connection.fetch_round(n + 1) for n in range(last_round)]
        micronats = [reply.summary.loss_micronats for reply in replies]
        if micronats[-1]:
            return [item and item / 1e6 for item in micronats]
        await asyncio.sleep(1)


async def measure_dispute_seconds(local_run: LocalRun) -> float:
    """Return the time from the first challenge to the first conviction."""
    await local_run.observer.wait_for_state(lambda state: state.disputes or state.convictions)
    start_seconds = time.monotonic()
    await local_run.observer.wait_for_state(lambda state: state.convictions)
    return time.monotonic() - start_seconds


async def train_and_download(owner: Owner, directory: Path, options: argparse.Namespace) -> dict:
    device_options = f"--device={options.device}", f"--cpu-cores={options.cpu_cores}"
    events, cheater = [], build_cheater(owner)
    async with AsyncExitStack() as stack:
        local_run = await stack.enter_async_context(
            start_local_run(owner, process_count=1, on_event=events.append)
        )
        await local_run.fleet.start_participants([cheater])
        for index, invitation in enumerate(
            owner.create_invitations(options.hosts, is_auditor=True)
        ):
            path = directory / f"host-{index}"
            arguments = ["join", format_invitation(invitation), f"--state-directory={path}"]
            child = start_child(
                "roundledger", [*arguments, *device_options], log_path=path.with_suffix(".log")
            )
            stack.push_async_callback(child.stop)
        observer, start_seconds = local_run.observer, time.monotonic()
        dispute = asyncio.create_task(measure_dispute_seconds(local_run))
        stack.callback(dispute.cancel)
        while not observer.state.is_run_complete:
            previous = observer.state.final_round
            await observer.wait_for_state(lambda state, n=previous: state.final_round > n)
            print_progress(f"round {observer.state.final_round} is final")
        fakes = [item.event.header for item in events if isinstance(item.event, FakeCreated)]
        result = {
            "training_seconds": time.monotonic() - start_seconds,
            "dispute_seconds": dispute.result() if dispute.done() else None,
            "losses": await fetch_losses(local_run, options.rounds),
            "fakes_created": len(fakes),
            "fakes_finalized": await observer.count_finalized(fakes),
            "convictions": {
                item.participant_index: item.operation_name
                for item in (
                    *observer.state.convictions.values(),
                    *(pardon.conviction for pardon in list_pardons(observer.state)),
                )
            },
        }
        url, key = local_run.cluster.node_urls["replica-0"], owner.run.manifest.owner_key.hex()
        proof_options = "--participant", cheater.participant_index, "--output", directory / "proof"
        for arguments in (
            ("fetch", url, "--output", directory / "checkpoint"),
            ("proof", url, *proof_options),
            ("export", directory / "export", "--url", url),
        ):
            await asyncio.to_thread(run_command, *arguments, "--owner-key", key)
    return result


def compute_transformers_loss(source: Path | str, owner: Owner) -> float:
    """Return the loss on the run's held-out windows."""
    recipe = owner.run.manifest.recipe
    program = load_program(recipe)
    dataset = ShardedDataset(owner.directory.shards_path, recipe.dataset, recipe.shards)
    data = dataset.read_ranges(program.get_held_out_ranges())
    windows = torch.from_numpy(parse_windows(program.dimensions, data)).long().split(1)
    # On a busy machine, one spinning thread per core makes this take a hundred times as long.
    torch.set_num_threads(1)
    AutoTokenizer.from_pretrained(source)
    model = AutoModelForCausalLM.from_pretrained(source).float()
    with torch.inference_mode():
        return sum(model(item, labels=item).loss.item() for item in windows) / len(windows)


def measure_run(directory: Path, options: argparse.Namespace) -> dict:
    owner = create_llama_run(directory, options)
    result = asyncio.run(train_and_download(owner, directory, options))
    key_option = "--owner-key", owner.run.manifest.owner_key.hex()
    verified = [
        run_command("verify", directory / name, *key_option) for name in ("checkpoint", "proof")
    ]
    print_progress("replaying")
    replay_options = "--reexecute", "--threads", options.hosts, *key_option
    replay = run_command("replay", directory / "export", *replay_options)
    return {
        "parameter_count": owner.run.manifest.recipe.parameter_count,
        "initial_loss": compute_transformers_loss(options.model, owner),
        "final_loss": result["losses"][-1],
        "transformers_loss": compute_transformers_loss(directory / "checkpoint", owner),
        "proof_bytes": (directory / "proof").stat().st_size,
        "offline_checks": [check for report in verified for check in report["checks_run"]],
        "replayed_rounds": replay["final_rounds"],
        **result,
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M", help="a name on the Hub")
    parser.add_argument("--hosts", type=int, default=4, help="honest `join` processes")
    parser.add_argument("--rounds", type=int, default=10, help="final rounds")
    parser.add_argument("--replicas", type=int, default=3, help="replicas, and aggregators")
    parser.add_argument("--device", default="cpu", help="of the honest hosts, such as cuda")
    parser.add_argument("--cpu-cores", type=float, default=1, help="of each honest host")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        print_result(measure_run(Path(directory), options), options.json)


if __name__ == "__main__":
    main()
