"""The replica, aggregator and referee processes."""
