"""The share of an unequal fleet's compute that becomes training, at the size that `init` chooses.

The honest groups of the scenario get speeds that are spread log-uniformly. Their compute times
then follow the chosen steps. The program keeps its own steps, which only pace the devices.
"""

from argparse import Namespace
from random import Random

from msgspec.structs import replace

from benchmarks.reporting import print_progress, print_result
from benchmarks.scenarios import create_scenario_parser, measure_scenario
from roundledger.client.local.machine_report import DeviceSpeed, MachineReport
from roundledger.harness.loadtest.scenario import Scenario, read_scenario
from roundledger.owner.setup.work_sizing import WorkSizer, describe_size
from roundledger.protocol.encoding import convert_to_json

# The slowest group needs a whole round for this many steps.
STEPS_PER_ROUND = 50
# Every host's transfers are as long as these bytes take at the 20 Mbit/s that `init` assumes.
TRANSFER_BYTES = 300_000


def build_scenario(options: Namespace) -> Scenario:
    scenario, random = read_scenario(options.scenario), Random(0)
    run, groups = scenario.run, [item for item in scenario.participants if not item.behaviors]
    step_seconds = [
        run.rounds.round_seconds / STEPS_PER_ROUND / options.spread ** (1 - i / (len(groups) - 1))
        for i in range(len(groups))
    ]
    template = MachineReport(
        can_contribute=True,
        program=run.training.program,
        program_settings={},
        round_seconds=run.rounds.round_seconds,
        weights_bytes=0,
        upload_bytes_per_round=TRANSFER_BYTES,
        download_bytes_per_round=0,
    )
    speeds = (
        DeviceSpeed("cpu", seconds * random.lognormvariate(0, group.compute_spread / 2**0.5), 0)
        for group, seconds in zip(groups, step_seconds, strict=True)
        for _ in range(group.count)
    )
    reports = {str(i): replace(template, devices=(speed,)) for i, speed in enumerate(speeds)}
    sizer = WorkSizer(run, reports)
    choose_size = sizer.choose_one_level if options.one_level else sizer.choose_size
    print_progress(describe_size(size := choose_size(options.admitted_share)))
    sized_groups = (
        replace(group, compute_seconds=size.local_steps * seconds)
        for group, seconds in zip(groups, step_seconds, strict=True)
    )
    training = replace(run.training, upper_step_factor=size.upper_step_factor)
    return replace(
        scenario,
        run=replace(run, training=training),
        participants=(*sized_groups, *(item for item in scenario.participants if item.behaviors)),
        readers=() if options.no_readers else scenario.readers,
    )


def main() -> None:
    parser = create_scenario_parser(__doc__, "unequal-fleet.toml")
    parser.add_argument("--spread", type=float, default=30, help="the fastest over the slowest")
    parser.add_argument("--admitted-share", type=float, help="as for `init`")
    parser.add_argument("--one-level", action="store_true", help="size the run without levels")
    parser.add_argument("--no-readers", action="store_true", help="drop the scenario's readers")
    options = parser.parse_args()
    report = measure_scenario(build_scenario(options))
    print_result(convert_to_json(report), options.json)
    if report.violations:
        raise SystemExit(f"the history has {report.violations} violations")


if __name__ == "__main__":
    main()
