"""The aggregator: stores, sums and serves the stripes of updates that its groups hold."""
