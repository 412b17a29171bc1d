"""The steps of `benchmarks.real_size`."""
