# A sum's digest before the seal

**Problem.** After the [fused step](fused-step.md), 2.1 of a result's 5.3 ns per parameter depended only on the sum: the last pass that adds updates, and the aggregate digest.
Both ran after the seal, although the core is nearly idle in a round's last second.

**Design.** Once per round, shortly before the deadline, a large stripe corrects its running sum to the accepted updates and hashes it. Any later addition or subtraction drops that digest.
If the seal names the same updates, the result needs neither a pass nor that hash. The lead is the process's parameters at 5 ns each, between 1/200 and 1/30 of a round: 0.75 s at full size.

- An acceptance during the hash ends it within one part of 8 million totals. The attempt is not repeated, so a delayed seal costs nothing more.
- It is skipped while more than a quarter of a batch awaits acceptance, because those updates would be subtracted and added again.
- A digest serves one result. A member that derives the round again hashes its totals again.

A total that changes in memory between the hash and the step gives another state than the other members', as it did before.

| Option | Outcome |
|---|---|
| An aggregate digest over int16 or int32 | Not built. It saves about 1 ns, but the stored ledgers, exports, backups and restores all name sums by this digest, so a dozen verifiers would need both forms |
| Rehashing only the changed chunks of BLAKE3's tree | Rejected. One update changes 83% of the chunks of 128 totals |
| The step before the seal too | Rejected. It changes the state in place, and a copy would add half to the peak memory |
| Hashing again after each late acceptance | Rejected. It would use the core while the last hosts upload |

The gain depends on the fleet. A round whose last acceptance falls within the lead gains only a shorter last pass, and wastes up to one hash.
