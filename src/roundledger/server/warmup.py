"""Fills Numba's disk cache, so that processes that start together do not each compile.

Run it after installation as `python -m roundledger.server.warmup`.
"""

from concurrent.futures import ProcessPoolExecutor
from functools import partial

from roundledger.network.body_items import load_item_counter
from roundledger.network.runtime import count_usable_cores
from roundledger.planning.warmup import load_ledger_kernels
from roundledger.training.warmup import ALL_CODECS, compile_codec_kernels, compile_kernels


def fill_cache() -> None:
    jobs = [partial(load_ledger_kernels), partial(compile_kernels, ()), partial(load_item_counter)]
    jobs += [partial(compile_codec_kernels, spec) for spec in ALL_CODECS]
    with ProcessPoolExecutor(min(len(jobs), count_usable_cores())) as pool:
        for future in list(map(pool.submit, jobs)):
            future.result()
    # Two processes that save variants of one kernel at once can drop each other's index entry.
    compile_kernels()


if __name__ == "__main__":
    fill_cache()
