"""A pytest plug-in that runs the ledger's compiled rules as Python, so that mutants reach them."""

import numpy as np
import pytest

from roundledger.ledger.table.compilation import TypedKernel
from roundledger.ledger.table.layout import Arrays


class _Record(np.void):
    """Compiled code reads fields as attributes. In `np.record`, a method hides `repeat`."""

    def __getattribute__(self, name):
        is_field = name != "dtype" and name in self.dtype.fields
        return _convert_argument(self[name]) if is_field else super().__getattribute__(name)

    def __setattr__(self, name, value):
        self[name] = value


def _convert_argument(value):
    """Compiled arithmetic widens each signed integer to 64 bits."""
    if isinstance(value, Arrays) and value.totals.dtype.type is not _Record:
        return Arrays(*map(_convert_argument, value))
    if isinstance(value, np.signedinteger):
        return np.int64(value)
    if isinstance(value, np.ndarray) and value.dtype.names:
        return value.view((_Record, value.dtype))
    return value


def _interpret_kernel(kernel, *arguments):
    return kernel.interpret(*map(_convert_argument, arguments))


@pytest.fixture(autouse=True, scope="session")
def interpret_rules():
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(TypedKernel, "__call__", _interpret_kernel)
        yield
