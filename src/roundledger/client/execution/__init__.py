"""Executes a run's program on this machine's devices, and tests the results."""
