"""Replaces a production function or constant for the duration of one run."""

import pkgutil
import sys
from contextlib import ExitStack, contextmanager
from functools import lru_cache
from unittest.mock import patch

import nacl.bindings

from roundledger.protocol.beacon import hash_beacon_value

_memoize = lru_cache(maxsize=2**13)
_open_signed_message = _memoize(nacl.bindings.crypto_sign_open)
_hash_beacon_value = _memoize(hash_beacon_value)


@contextmanager
def replace_attribute(target, build_replacement):
    """Set `target`, "module:name" or "module:Class.name", to `build_replacement(original)`."""
    module_name, _, path = target.partition(":")
    class_name, _, name = path.rpartition(".")
    owner = pkgutil.resolve_name(f"roundledger.{module_name}:{class_name}")
    original = getattr(owner, name)
    replacement = build_replacement(original)
    # Other modules may have imported it by name.
    modules = [module for key, module in sys.modules.items() if key.startswith("roundledger.")]
    with ExitStack() as stack:
        for namespace in (owner, *modules):
            if vars(namespace).get(name) is original:
                stack.enter_context(patch.object(namespace, name, replacement))
        yield


@contextmanager
def memoize_cryptography():
    """Every node repeats these calls. They take and return bytes, so no wrong value is hidden."""
    with (
        patch("nacl.bindings.crypto_sign_open", _open_signed_message),
        patch("roundledger.protocol.beacon.hash_beacon_value", _hash_beacon_value),
    ):
        yield
