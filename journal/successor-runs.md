# Orders and successor runs

## Orders that did nothing

After `owner/` was restored, `pause` signed order 1 again. The replica found those bytes in the ledger,
treated them as a retry, and reported success although order 2 had resumed the run. `reinstate` of a convicted
key was logged and had no effect.

Numbering from the clock would avoid repeats, but a wrong clock would then block all later orders. Online
commands now take the next number from the ledger. For offline files, a replica accepts a repeat only if no later
order has undone it. Both checks are outside the transition, so version 1 runs have them.

## Referees

Referees were never in the manifest, only in each node's `peers.pem` and `node.toml`, so a change meant
editing and restarting every node. The order now carries the address and certificate, and each process applies
it to its own connections. A node's files win over an `add_referee`, because `amend keys` must be able to
replace a leaked certificate that the ledger holds for good. A `remove_referee` wins over the files.

## Carrying participants over

| Option | Why not |
|---|---|
| List the keys in the manifest | Every certificate embeds the manifest: 200 kB more for 6,000 hosts |
| A new entry that enrolls without a redemption | Another rule for the ledger and each verifier |
| Invites whose `invite_key` is the enrolled key | The first plan. Operators are recognized by a shared `invite_key`, so one operator's keys could then audit each other |
| **The old invite, signed again for the new run** | Chosen. Others may know its seed, so replicas give it only to a request signed by the enrolled key |

A volunteer exits when the run is complete, so it must hear of the successor before that. The run id cannot be
announced, because it depends on the last checkpoint. `hand_over` therefore announces addresses, and the
volunteer accepts a run there that the same owner signed and that names the old run as its parent.

`hand_over`, `withdraw` and the referee orders are allowed in version 1 ledgers. They change no existing
outcome, and without the first no released run could move. A ledger that holds one needs this release.

Everything that can be refused, including the tokenizing of a dataset, runs before the order is sent. The
optimizer's step count carries over, so a learning-rate schedule continues instead of warming up again.

With the default decoder, three replicas, three `join` processes and 5 s rounds on one busy machine, a
`hand-over` followed by `up` delayed the next commit by 22.8 s, in one trial. The target, the window plus two
rounds, was 30 s.

Volunteers download the initial weights although they hold them less one delta. At 1.2 billion parameters
and 100 Mbit/s that is 6 minutes, more than the target of two rounds. Reusing them is open.

## The successor's settings

A Llama run's successor took its training settings from the old `run.toml`, which omits defaults. When the default codec,
norm cap and rate changed, it would have inherited the optimizer state under other values, without notice. Like any
other successor, it now takes them from the signed manifest.

## Backup

A live backup of several disks has no common moment, and aggregators that are ahead of every replica refuse
that ledger. A stopped cluster needs only `tar`, so there is no command for it; a test runs the documented lines.
