"""An attribute whose value is compared with its hash at every read."""

from collections.abc import Hashable
from typing import Generic, TypeVar, cast

from roundledger.protocol.errors import CorruptMemoryError

ValueT = TypeVar("ValueT", bound=Hashable)


class Guarded(Generic[ValueT]):
    """For the small values that a replica tells the others, who cannot check them."""

    def __set_name__(self, _: type, name: str) -> None:
        self._name = name

    def __set__(self, instance: object, value: ValueT) -> None:
        vars(instance)[self._name] = (value, hash(value))

    def __get__(self, instance: object, _: type) -> ValueT:
        value, expected_hash = vars(instance)[self._name]
        if hash(value) != expected_hash:
            raise CorruptMemoryError(
                f"{type(instance).__name__}.{self._name} has changed in memory"
            )
        return cast(ValueT, value)
