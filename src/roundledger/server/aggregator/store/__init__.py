"""The files of an aggregator, and the archive."""
