"""Serves weights, deltas and updates by digest."""
