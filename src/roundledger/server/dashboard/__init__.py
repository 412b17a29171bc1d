"""The read-only dashboard that every replica serves."""
