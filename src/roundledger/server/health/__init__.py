"""Whether each node can do its job: its checks of itself, probes of the others, and the verdict."""
