"""From a run file to a signed manifest and node directories."""
