# Re-executing beside the game, and telling mistakes from fraud

## Problem

In release 0.1.0 the referee re-executed a slot only after the game, so a slow party bought a move timeout per
exchange, and one false challenger stopped commits for 47 to 57 round lengths. One execution decided a verdict:
a flipped bit convicted an honest host, and another release of a plug-in convicted 20 of 20 volunteers.

## Decisions

**The first result decides.** A party needs more than one execution to play, so on equal machines the
re-execution nearly always wins, and a large model's convictions rarely have a short proof. A finished
re-execution therefore waits for the game until the dispute is a tenth of a round old. Without a cap of 5 s, a
run with long rounds that seal early waited 24 s for each silent party. The rule that deferred a verdict until
the open round's seal is gone: a selective rollback keeps that round open.

**Confirmation in another process.**

| Option | Outcome |
|---|---|
| A second execution on a thread | Not built. It shares the weights, the kernels and the hash seed with the first |
| Agreement of two referees | Not built. A run may have one referee, and it needs a ledger rule that released runs lack |
| A new process for every verdict | Used for plug-ins. For built-in programs it would add the imports and the loading of kernels to every fake's time to its verdict |
| **A reused worker process** | Used for built-in programs. It is replaced after any disagreement |

One confirmation is too few for a plug-in. A result that depends on set order is constant within a process, and
with two equally likely values, two processes agree half the time. Plug-ins get eight, and their fraud proofs
never decide alone. With random seeds, a value that only a rare seed gives convicted the host that had that seed.
Volunteers of a plug-in therefore use one of eight seeds, by participant index, and the referee tries all eight.
One seed for everybody would hide the defect from audits until `replay --reexecute` failed on a final round.

The first restart for that seed trusted `PYTHONHASHSEED` afterwards. A script that assigns the variable itself, or
`python -R`, then restarted without end. Refusing both would have been simpler, but training scripts commonly assign it.
The restart now repeats the seed in a variable of its own, and a second restart is refused.

A restarted host could sign a second value of a random slot, which is an equivocation. It now stores each header
before it signs, at one file sync per slot, for plug-ins only. Two machines with one key share no such file.
Sparing them would need the referee's trials before every equivocation, also for bases that never existed.

A result that equals the header and convicts nobody gets no worker: the executor's execution is the
independent one. That halves the work of a referee that runs a run's audits.

**Errors.** A declared error gives a zero update. Skipping the slot instead would leave a roster that no
re-derivation can fill. We first treated every other exception as silence, but a cheater's header for a slot on
which the program crashes then held finality for good. Errors that no shortage causes, such as `IndexError`,
now strike the slot if they recur in a second trial. The auditors are silent on such a slot, so it
must also reach the referee. Taking every audit that two working auditors let time out gave the referee 27 audits
in 30 rounds of an honest but congested fleet (64 hosts, 8 auditors, simulated); requiring four timeouts gave it 1.

**Pinning behaviour.** A hash of the source would reject harmless releases and miss a changed dependency. The
manifest holds a digest of four probe contributions instead. A release that differed only outside those four
convicted an honest host on real processes, so every plug-in is also tested against audited final contributions,
three of them, since one could be a fake that a colluder passed. They are the only pin of a version 1 run.

**Pinning the release after all.** A release that differs only in a future slot passes every sample, and the
referee or the host that has it then convicts or is convicted. Only identity closes that, so a plug-in's manifest
now also pins its version and Python files. The price is that a harmless release needs a successor run.

| Where to store it | Outcome |
|---|---|
| A new manifest field | Not built: records are positional |
| Hashed into `program_digest` | Not built: `replay` years later would need the very same files, and no message could say what differs |
| **Half of `program_digest`** | 128 bits each suffice against mistakes. A digest that equals the whole behaviour digest is an older manifest's |

Dependencies stay unpinned, because volunteers have different versions of NumPy. The check against final
contributions remains for them, and for version 1 runs.

The hash seed was pinned only by the commands, and only on POSIX. Now no volunteer runs a plug-in without a pinned
seed. It compares a real hash with that of a child process, because `python -I` ignores the variable and a script
can set it too late. On Windows the command runs itself as a child; a test takes that branch on Linux.

## Mistakes on the way

- A referee with the wrong release first called itself unready. `up` then waited for it and never showed the cause.
- A verdict's count of recent convictions ignored verdicts in flight, so they are now proposed one at a time.
- The single execution of a matching audit raised before the trials could classify its error.

## Results

On real processes, restarting the servers with another release of a plug-in convicted 0 of 6 volunteers, and
the ledger replayed. A random slot was struck, and none of 6 auditing volunteers exited.

A false challenger now opens one dispute. Goodput was 1.0 with fast auditors. With 120 hosts and 15 auditors that
compute for 0.75 of a round, it was 0.79 with audits drawn at the seal and 0.90 with audits drawn at acceptance
(one run each, on a busy machine). The remaining loss is not the dispute's: the challenger had been the only fast
auditor, and coverage reached the history bound without it.
