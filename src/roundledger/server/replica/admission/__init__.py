"""Who takes part in a run, and under which name."""
