"""Follows a live run from outside, checks it, and cosigns its checkpoints as a witness."""
