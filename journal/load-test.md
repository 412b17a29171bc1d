# The load test, and what it found

## Problem

The simulator has no CPU contention, sockets or bandwidth. The promises also have to hold on real
processes with 600 hosts, and goodput needs a denominator that the servers cannot influence.

## Decisions

- **Due slots come from the seed.** Each host's time, absence and death in each round are drawn from
  (seed, host, round). Counting the slots that hosts attempted would excuse a server that never told
  them of a round.
- **Calls are recorded below all behaviours**, at the transport. A dropped reply or a losing hedge is
  still a statement of a server that must be true.
- **Disk and clock faults wrap system calls** in the node's process. A file-size limit cannot report
  a full disk or slow one down, and FUSE and device mapper need privileges. The unsynced offset of
  a file is an extended attribute, so it follows renames. Directory operations are never lost, so
  this does not replace a power cut on separate machines.
- **A round closes at its deadline**, converted from ledger time. Starting turnaround when the
  observer sees the seal would hide the seal's own latency.
- **Faults can end at a ledger event.** Without pausing the auditors until a given commit, the depth
  of a rollback depended on the sample, and faults that waited for a second rollback never started.

## Findings

No run broke P1 to P7. Each row is one run before and one after, with 600 hosts on five replicas
unless it says otherwise, on a machine that other work kept overloaded.

| Scenario | Finding | Cause and fix | After |
|---|---|---|---|
| `machine-loss` | After the power loss, the run waited for ever for a machine that had been dead for 39 s. | The 30 s until a suspension were counted in ticks, and a busy leader's ticks are late. They are now elapsed time. | Completes, 0 of 9,845 slots lost |
| `machine-loss`, three replicas | 181 slots lost in the round of the power loss. | Replicas restart before aggregators, and ledger time ran meanwhile. It now stops without a majority of each group. | 0 lost |
| `minority` | 133 of 12,026 slots lost. | With two silent aggregators, the doubled hedge delay put the third attempt after the deadline, and a cancelled call marked no node as suspect. Delays now double only beyond a minority and shrink before the deadline. | 4 lost |
| `volunteers` | Joiners at 13 kB/s never caught up: 51 slots lost. | Hedges fetched each range up to five times over the one slow link. A transfer that moves now postpones its hedge. | 1 lost |
| `disks-and-clocks` | 22 slots lost, 19 of them after all disks had been full. | A backoff of 2 s is most of a 3 s round. It is now at most a tenth of a round. The election backoff also changed between the runs. | 0 lost |

## Left

`minority-disputes` audits everything and lost 89 of 8,687 slots at a load average near 100. A leader
that can send but not receive delayed its round by 3 s, because its heartbeats keep the followers
from campaigning until it steps down.
