"""Calls that survive node failures: which node to ask, when to retry, and typed reads."""
