"""The replica, aggregator and referee processes.

Each role is a subpackage that implements `node.Node` and imports no other role.

    process, roles, config, telemetry    run one node on real sockets and a real disk
    follower                             the ledger state of a node that is not a replica
    waiting, polls, caching              concurrency primitives that the roles share
"""
