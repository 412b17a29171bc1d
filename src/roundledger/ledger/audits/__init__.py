"""Audits: what is re-executed, by whom, and what a pass changes. Other rules call `hooks`."""
