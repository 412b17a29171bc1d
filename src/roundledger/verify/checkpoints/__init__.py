"""Fetches, stores and samples from certified checkpoints."""
