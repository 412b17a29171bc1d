"""Loads the compiled rules of the ledger and of the leader's planners."""

# These two import every module that defines a kernel.
import roundledger.planning.audit_planner
import roundledger.planning.substitutes  # noqa: F401
from roundledger.ledger.table.compilation import load_imported_kernels


def load_ledger_kernels() -> None:
    """Take 0.9 s with Numba's disk cache, and 15 s to fill it.

    A server calls this before it serves. Otherwise its first entries would stall it.
    """
    load_imported_kernels()
