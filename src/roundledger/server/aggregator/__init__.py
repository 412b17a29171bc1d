"""The aggregator: stores, sums and serves the stripes of updates that its groups hold.

`node` has one `member` per stripe, whose parts share a `stripe`. Most parts are reconcilers (see
`tasks`): they compare what is held with the `ledger_view`, so a restart needs no separate path.

    An update's path  backpressure, uploads, pending, relay, round_store, group_commit, reporter
    A round's result  running_sum, derivation, states, screening
    Final rounds      history, history_store, archiver, archive, s3_archive
    Serving           downloads, weights
    Damage            scrubber, repair
    Equivocation      witness, header_log, header_spool
    Other members     peers, endpoints
"""
