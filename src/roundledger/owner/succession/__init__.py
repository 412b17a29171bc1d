"""Ends a run, and prepares what a successor inherits."""
