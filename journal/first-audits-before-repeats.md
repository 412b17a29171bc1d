# First audits before repeats

With [every pass repeated](every-pass-repeated.md), `fleet.toml` has almost no idle time. First audits then queued behind old repeats and on slow keys, and a fake went unnoticed for about a round.
Repeats now have their own weights and follow first audits, and draws skip a host whose own slot is overdue.
