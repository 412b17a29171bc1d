"""The volunteer's machine: its resources, state directory and service."""
