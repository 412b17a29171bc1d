"""Whether a node's ledger is the run's genuine one, and what the node may do if it is not.

`decisions` has every rule as a pure function. The other modules gather evidence and act.
"""
