"""Computes a round's sum, checkpoint and screening statistics."""
