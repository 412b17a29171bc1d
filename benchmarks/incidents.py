"""Model the incidents of scenarios/incidents/ with the production ledger and referee queue.

30 keys start to fake. As auditors they challenge correct work, or else pass fakes. A run takes
seconds, so this compares policies over many seeds; `roundledger loadtest` gives the real figures.
"""

from concurrent.futures import ProcessPoolExecutor
from functools import partial
from statistics import fmean

from benchmarks.modelled_referee import FAKE_DIGEST, RefereeSimulation, falsify_header
from benchmarks.reporting import create_parser, print_result
from roundledger.network.runtime import count_usable_cores
from roundledger.owner.forecast.fleet import Workload
from roundledger.owner.setup.settings import RunSettings
from roundledger.protocol.entries import Commit

FAULTY_COUNT, FIRST_FAULTY_ROUND, LAST_ROUND = 30, 7, 30
DUTIES = (0.23, 0.32, 0.42, 0.53)


class IncidentModel(RefereeSimulation):
    """A faulty key does not return on probation, whose trials cost no round."""

    def __init__(self, options, seed: int) -> None:
        self.commit_times_ms, self.lags_ms = {}, []
        self._passes_fakes = options.false_passes
        workload = Workload(options.hosts, dropout_rate=0.08, duties=DUTIES, auditing_share=1)
        super().__init__(RunSettings().build_policy(), workload, seed, options.referee_duty)
        self._first_rounds = {
            index: FIRST_FAULTY_ROUND + rank // options.keys_per_burst * options.burst_rounds
            for rank, index in enumerate(self.random.sample(range(options.hosts), FAULTY_COUNT))
        }

    def _is_faulty(self, index: int, round_number: int) -> bool:
        return round_number >= self._first_rounds.get(index, round_number + 1)

    def apply_command(self, command):
        outcome = super().apply_command(command)
        if isinstance(command, Commit):
            self.commit_times_ms.setdefault(self.state.head_round, self.time_ms)
        if outcome.final_round:
            self.lags_ms.append(self.time_ms - self.commit_times_ms[self.state.final_round])
        for index in self.state.convictions:
            self.machines[index].is_host = False
        return outcome

    def build_header(self, round_, host_index):
        header = super().build_header(round_, host_index)
        return (
            falsify_header(header) if self._is_faulty(host_index, round_.round_number) else header
        )

    def answer_audit(self, auditor_index, task):
        header = task.header.body
        is_fake = header.update_digest == FAKE_DIGEST
        is_faulty = self._is_faulty(auditor_index, header.slot.round_number)
        if is_fake and not is_faulty:
            self.contradict_header(auditor_index, task.header)
        elif is_faulty and not (is_fake or self._passes_fakes):
            self.contradict_header(auditor_index, task.header, FAKE_DIGEST)
        else:
            return super().answer_audit(auditor_index, task)
        return None


def run_seed(options, seed: int) -> tuple[float, float]:
    model = IncidentModel(options, seed)
    model.run_rounds(LAST_ROUND)
    round_ms = model.state.policy.round_ms
    # The rounds that a stall delays are among those that have committed by now.
    last_round, last_ms = max(model.commit_times_ms.items())
    return last_ms / round_ms - last_round, max(model.lags_ms) / round_ms


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--seeds", type=int, default=8, help="the number of incidents")
    parser.add_argument("--hosts", type=int, default=600, help="the faulty keys included")
    parser.add_argument("--referee-duty", type=float, default=0.25, help="rounds per execution")
    parser.add_argument("--keys-per-burst", type=int, default=3, help="that start in one round")
    parser.add_argument("--burst-rounds", type=int, default=1, help="from one burst to the next")
    parser.add_argument("--false-passes", action="store_true", help="instead of false challenges")
    parser.add_argument("--processes", type=int, default=count_usable_cores(), help="in parallel")
    options = parser.parse_args()
    with ProcessPoolExecutor(options.processes) as pool:
        losses, lags = zip(*pool.map(partial(run_seed, options), range(options.seeds)), strict=True)
    report = {"lost_rounds": fmean(losses), "lag_rounds": fmean(lags), "max_lag_rounds": max(lags)}
    print_result(report, options.json)


if __name__ == "__main__":
    main()
