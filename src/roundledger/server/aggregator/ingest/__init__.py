"""Verifies uploads, writes them to a majority of the group, and detects equivocation."""
