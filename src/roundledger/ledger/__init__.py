"""The state machine of a run: rounds, audits, lineage and finality. No I/O.

Start at `transition`, which applies an entry to the `state` through these rules:

    participants, invites            enrollment and the owner's orders
    lifecycle                        the table of a round's phases
    rounds, admission, conditions    a round's steps, and the preconditions of each
    audits                           what is audited, by whom, and what a pass changes
    disputes, suspicions, variations verdicts, and whom they convict
    related_runs, retirement         what other runs have found, and the end of verdicts
    revisions                        from which entry on changed rules apply
    rollback, bases                  what a verdict undoes, and which bases it taints

The state's parts are `round_state`, `audits.state` and `table`.

The other modules only read the state:

    authentication, certification    the signatures in an entry, and what replicas cosign
    duties                           what hosts and parties to disputes should do next
"""
