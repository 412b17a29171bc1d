# Re-execution against re-summing

## Problem

A fake in round 40 is proved after rounds 41 to 43 have committed. The honest updates of those three
rounds were computed on poisoned weights. What replaces them?

## Options

**A. Re-sum.** Drop the offender's updates and sum the stored honest ones again. It needs no host
and takes milliseconds.

**B. Re-execute.** Compute every honest contribution again on the new base. It needs the hosts, or
substitutes for those that have left, and up to 16 x 600 = 9,600 executions.

A prototype of the fixed-point decoder, written before this code, compared them with 31 honest hosts
and one cheater. The run without the cheater had a held-out loss of 2.041.

| Poison, norm, rounds | Loss, no rollback | Loss after A | Parameters that differ from the clean run after A |
|---|---|---|---|
| An honest update (control), 1, 1 | 2.042 | 2.035 | 77% |
| Gradient ascent, 1.25, 4 | 2.031 | 2.067 | 79% |
| Gradient ascent, 10, 4 | 2.137 | 2.949 | 80% |
| Backdoor trigger, 1.25, 4 | 2.034 | 2.050 | 79% |
| Backdoor trigger, 10, 4 | 2.047 | 2.157 | 82% |

A removed the backdoor, but for every poison its loss was worse than with no rollback at all. The
likely reason is that the stored updates still compensate for a poison that is gone. A also breaks
auditing: the updates in its lineage were computed on bases that are not in that lineage. B matched
the clean weights and optimizer state exactly in every case.

## Decision

B. It gives an invariant that a test can check with one digest: the new lineage equals a run in which
the offender took no part in those rounds. The price is that a contribution must be a pure function
of the manifest, base, round and host index, so hosts keep no optimizer or error-feedback state.

There is no rollback procedure that a crash could interrupt. One ledger entry moves the head back,
and the abandoned rounds then go through the ordinary open, accept, seal and commit.

## Details that were not obvious

- Contributions cannot be dropped at the conviction. If the offender is a substitute whose work in
  that slot happened to be honest, the round yields the same checkpoint again and all later
  contributions are still valid. They are therefore dropped when their round reopens on another base.
- A slot's base is the digest of the weights, not of the whole checkpoint. A contribution does not
  depend on optimizer state, and a fraud proof can then open the base directly.
- A round can hold both kept and recomputed work. Topping up its sample would often draw nothing from
  the recomputed part, so new work gets a sample of its own first.
