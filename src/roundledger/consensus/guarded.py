"""Attributes whose values are compared with their hashes at every read.

They are for the small values that a replica decides by or tells the others, who cannot check them.
"""

from collections.abc import Callable, Hashable
from typing import TypeVar

from roundledger.protocol.errors import CorruptMemoryError

ClassT = TypeVar("ClassT", bound=type)

_GUARDED_NAMES: dict[type, tuple[str, ...]] = {}


def guard_attributes(*names: str) -> Callable[[ClassT], ClassT]:
    """Return a class decorator. The values must be hashable, and must not change in place."""

    def decorate_class(cls: ClassT) -> ClassT:
        for name in names:
            setattr(cls, name, _build_property(name))
        _GUARDED_NAMES[cls] = names
        return cls

    return decorate_class


def verify_attributes(*instances: object) -> None:
    """Some are read only during another replica's failure, when a restart would stop the run."""
    for instance in instances:
        for name in _GUARDED_NAMES.get(type(instance), ()):
            getattr(instance, name)


def _build_property(name: str) -> property:
    def get_value(instance: object) -> object:
        value, expected_hash = instance.__dict__[name]
        if hash(value) != expected_hash:
            raise CorruptMemoryError(f"{type(instance).__name__}.{name} has changed in memory")
        return value

    def set_value(instance: object, value: Hashable) -> None:
        instance.__dict__[name] = (value, hash(value))

    return property(get_value, set_value)
