"""Adds, removes and moves nodes, and issues their secrets."""
