"""Verified downloads of weights, deltas and data, and their caches."""
