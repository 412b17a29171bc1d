"""The symbols and calls that the tracer records and that the runtime executes."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple

from roundledger.training.values import Region, Shape, ValueType


@dataclass(frozen=True)
class Symbol:
    name: str
    type: ValueType

    @property
    def shape(self) -> Shape:
        return self.type.shape

    @property
    def region(self) -> Region:
        return tuple(map(range, self.shape))


class Call(NamedTuple):
    """A backend function, and arguments in whose nested tuples the symbols stand for tensors."""

    function_name: str
    arguments: tuple[Any, ...]


def iterate_leaves(tree: Any) -> Iterator[Any]:
    if isinstance(tree, tuple | list):
        for item in tree:
            yield from iterate_leaves(item)
    elif tree is not None:
        yield tree


def list_symbols(call: Call) -> list[Symbol]:
    return [item for item in iterate_leaves(call.arguments) if isinstance(item, Symbol)]
