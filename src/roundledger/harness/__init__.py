"""Local clusters, host fleets, cheaters and faults for demos, tests and benchmarks."""
