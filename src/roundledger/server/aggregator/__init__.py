"""The aggregator: stores, sums and serves the stripes of updates that its groups hold.

`node` has one `member` per stripe. An update passes through `ingest`, `store`, `derive` and
`serve`, and `repair` restores what a store lacks. Most parts are reconcilers (see `tasks`): they
compare what is held with the `ledger_view`, so a restart needs no separate path.
"""
