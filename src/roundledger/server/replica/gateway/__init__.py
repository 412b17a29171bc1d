"""Child processes that serve a replica's clients. See journal/gateway-processes.md."""
