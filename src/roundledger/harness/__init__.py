"""Local clusters, host fleets, cheaters and faults for demos, tests and benchmarks.

`local_run` combines the first three rows, and `demo` is its shortest use.

    Nodes         cluster, with links and proxy for network faults
    Participants  fleet, fleet_worker, fleet_messages, scripted, lean
    The ledger    observer
    Cheaters      behaviors, faulty_program
    Load tests    loadtest records a history, and checker judges it
    Processes     processes, launcher
"""
