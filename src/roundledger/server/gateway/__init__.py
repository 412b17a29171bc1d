"""Child processes that hold the client connections of a busy replica or aggregator."""
