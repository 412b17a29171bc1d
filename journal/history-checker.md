# A history checker that shares nothing with the ledger

## Problem

A checker that calls the ledger's transition agrees with every bug in it. This one was written from
the documentation and the message definitions, before reading the ledger or the nodes.

The difficulty is that a refused entry stays in the log and changes nothing, and some preconditions
depend on the beacon's draws.

| Option | Flaw |
|---|---|
| Compare replies only with each other | It cannot see a round that became final too early |
| Implement the whole transition again | It would copy the draws and the assignment rule, which are not promises and which change |
| Know necessary conditions, and ask the history what took effect | Chosen. It cannot tell that the right slots were sampled, only that enough were, and that every assigned required audit passed |

A later entry that names an opening or a seal shows that it took effect, and the next status or poll
shows a finalization. An entry that took effect against a necessary condition is a violation. The
options were weighed, not measured.

## What it found

The first real histories exposed one mistake of the checker: it forgot substitutes when a round
reopened, although nobody loses eligibility. Histories of 300 simulator seeds, converted by a
throwaway script, exposed two of the system that the simulator's own checkers accept:

| Finding | Seeds | Fix |
|---|---|---|
| A challenge removed a sample audit from the backlog, so a round opened past `backlog_bound` | 2 of the first 42 | The audit counts until the verdict |
| Between a rollback and the reopening, an upload on the unchanged base got `stale_base` | 12 of 300 | It gets `unavailable` |

The acceptance tests on real processes found two more. A referee answered unsigned moves with
success whenever no question was pending. `roundledger audit --round --host` exited after its
challenge, so the dispute held finality for a move timeout and ended without a fraud proof.

## Cost

A history of 600 hosts with 163,790 calls and 5,803 entries took 7.5 CPU seconds, without summing
its updates or re-executing its re-derived rounds.

## One model for the load test and the simulator

The simulator had a model of its own, of 390 lines. Version 2 changes rounds, rollbacks and audits at
once, so both would have had to learn the same rules.

| Option | Judgement |
|---|---|
| Keep both | Two independent opinions, but twice the work for every rule. Each had checks that the other lacked: the simulator's knew only the size of a sample, and the load test's ran only after the end |
| Keep the simulator's | It holds no past states, which a recorded reply needs |
| Keep the load test's, with its inference | It looks ahead in the history, so it cannot run at each entry. Nothing later names a `DrawAudits` entry, so its rejection cannot be inferred |
| Keep the load test's, and tell it the decisions | Chosen |

The production transition now says whether an entry took effect, whom it convicted and which passes
counted. A wrong decision is still reported, because the model judges it by its own conditions. What is
lost is that a replica and the offline transition are no longer told apart by inference; replies are
compared with the model's state, which covers that. The tests of the rules became stricter: they force a
rejected entry to take effect, and require a violation exactly when the ledger rejected it.

P4 is checked twice. The model applies the taint rule to predict each epoch. At each finalization it also
walks all parents and bases, and asks the scenario's ground truth whether any removed update there was
false. That walk does not depend on the taint rule being right.

Running every check in every seed exposed these mistakes of the model, and none of the ledger:

| Wrong assumption | Seeds |
|---|---|
| No auditor is drawn for a round after its secret is public. Such draws use the next secret | 1 to 3% |
| A contribution with two passes still needs the draw of its repeat | 1 of 80 |
| Every contribution gets a sample draw. One of a pardoned key is selected without | 2 of 300 |
| A certificate counts a referee's pass when all auditors are discredited. The ledger asks for a new one | 1 of 200 |
