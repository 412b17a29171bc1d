"""The leader's heuristics. Entries name their results, so replay never runs them. No I/O."""
