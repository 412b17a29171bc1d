"""What a run will achieve and cost, computed before it starts."""
