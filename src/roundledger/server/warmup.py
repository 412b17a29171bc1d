"""Fills Numba's disk cache, so that processes that start together do not each compile.

Run it after installation as `python -m roundledger.server.warmup`.
"""

from roundledger.planning.warmup import load_ledger_kernels
from roundledger.training.warmup import compile_kernels

if __name__ == "__main__":
    compile_kernels()
    load_ledger_kernels()
