# One honest client for volunteers, cheaters and the simulator

## Problem

The demo, the load tests and the simulator need cheaters, stragglers and dropouts. Their results say
something about `roundledger join` only if they run its code, and that code should hold no cheating logic.

## Options

| Option | Drawback |
|---|---|
| A separate client in the harness | Failover and retries would be tested in code that no volunteer runs. |
| Flags or hooks in the client | Every new cheat changes the client. |
| **Inject the `Transport` and an `Executor`** | A cheat that neither alters a result nor a message needs a task of its own. |

## Decision

A participant computes only through its executor and reaches the network only through its transport. A
behaviour is an encodable record that wraps one of the two. A corrupted operation and a straggler wrap
the executor; an equivocator, a departure and a pause wrap the transport.

The client stores nothing but its key. A journal of signed headers was considered against equivocation
after a restart. It adds no safety: contributions and Ed25519 signatures are deterministic, and if two
executions differ, one of them is a wrong result, which an audit convicts as well.

A wrong challenge convicts an auditor, and challenges are rare. An auditor therefore executes a differing
slot twice and stops if its two results disagree. The same check on hosts would double their work.

In a fleet, participants share the verified weights and dataset chunks of their process. Each still has
its own key, connections and memory of failed nodes, and downloads and checks each round's delta itself.
