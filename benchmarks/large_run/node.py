"""A node that also records when it has each stripe's result for a sealed round."""

import sys
import time
from pathlib import Path

import msgspec

from roundledger.protocol.api.nodes import SealResult
from roundledger.server import process
from roundledger.server.aggregator.derive.deriver import Deriver


class ResultTime(msgspec.Struct, frozen=True, array_like=True):
    seal_index: int
    time: float


def read_result_times(directory: Path) -> dict[str, list[ResultTime]]:
    """Return, by node name, one item per stripe and seal."""
    decoder = msgspec.json.Decoder(ResultTime)
    paths = sorted(directory.glob("*.results"))
    return {path.stem: decoder.decode_lines(path.read_bytes()) for path in paths}


def main() -> None:
    node_directory = Path(sys.argv[1])
    path = node_directory.parents[1] / "logs" / f"{node_directory.name}.results"
    list_results = Deriver.list_seal_results
    recorded: set[tuple[Deriver, int]] = set()

    def list_and_record_results(deriver: Deriver) -> list[SealResult]:
        results = list_results(deriver)
        for result in results:
            if (deriver, result.seal_index) not in recorded:
                recorded.add((deriver, result.seal_index))
                with path.open("ab") as file:
                    file.write(msgspec.json.encode(ResultTime(result.seal_index, time.time())))
                    file.write(b"\n")
        return results

    Deriver.list_seal_results = list_and_record_results
    process.main()


if __name__ == "__main__":
    main()
