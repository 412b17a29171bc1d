"""Replaces a production function or constant for the duration of one run."""

import pkgutil
import sys
from contextlib import ExitStack, contextmanager
from unittest.mock import patch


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
