"""Keeps the large values of a dispute's trace in files, whose pages the kernel can evict."""

import shutil
import tempfile
from pathlib import Path

import numpy as np

from roundledger.dispute.party import WithdrawalError
from roundledger.training import step_trace
from roundledger.training.program import Program, format_gib
from roundledger.training.values import Value

# For the key, the weights and other programs.
RESERVED_DISK_BYTES = 2**30


class TraceFiles:
    """The files have no names, so they end with their values or with the process."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def check_space(self, program: Program) -> None:
        """Raise `WithdrawalError` unless the disk holds a trace of `program`."""
        if not (stored_bytes := step_trace.estimate_trace_bytes(program).stored_bytes):
            return
        if shutil.disk_usage(self._directory).free < stored_bytes + RESERVED_DISK_BYTES:
            raise WithdrawalError(
                f"its trace needs {format_gib(stored_bytes + RESERVED_DISK_BYTES)} of free space "
                f"in {self._directory}"
            )

    def store_value(self, value: Value) -> Value:
        """A full disk raises here. A write through the mapping would end the process instead."""
        if isinstance(value, np.memmap):  # A part of a stored value.
            return value
        with tempfile.TemporaryFile(dir=self._directory) as file:
            file.write(np.ascontiguousarray(value).data)
            file.flush()
            return np.memmap(file, value.dtype, "r", shape=value.shape)
