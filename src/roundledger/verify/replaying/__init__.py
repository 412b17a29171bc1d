"""Derives every final checkpoint from an export, and checks each claim in it."""
