"""Runs a seeded scenario of clients and faults against real processes, and records it."""
