"""Checksummed log, segment and snapshot files."""
