"""Runs a seeded scenario of clients and faults against real processes, and records it.

`runner` goes through these in order:

    Input    scenario, plan
    Clients  participant_process, traffic, reader_process
    Faults   director, timeline, node_faults, faulty_machine, paced_referee, owner_orders
    Output   recording, history, inspection, report, conviction_costs
"""
