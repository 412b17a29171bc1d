# Why two late fakes on slow links cost over 5%

**Problem.** `scenarios/uplinks/two-cheaters.toml` has 16 rounds and two fakes, so its target of 0.95 allows 0.4 round lengths per fake. The target is **missed**: real processes scored 0.875 at c50000f6, 0.896 at 9ba0aeea and 0.910 after the
faster first audits (seed 1, one run each). In virtual time, 9ba0aeea scores 0.923, 0.918 and 0.926, and the same seeds with all later changes 0.908, 0.931 and 0.935.

Round lengths in virtual time, six fakes:

| Phase | Median | Last | Limit | What happens |
|---|---|---|---|---|
| Acceptance, relative to the deadline | -0.19 | -0.18 | | The cheaters' uploads end last |
| Waiting for an auditor | 0.14 | 0.22 | 0 | Four of the six started at or near the round's end |
| Its first execution | 0.27 | 0.32 | 0.18 | Computing, and the next round's download |
| The referee's execution | 0.19 | 0.19 | 0.18 | Computing, with no queue |
| Summing again and reopening | 0.04 | 0.04 | 0.04 | 0.06 to 0.13 on real processes |
| **Delay of the schedule** | **0.46** | **0.51** | **0.22** | |
| **Slots lost in the restarted round,** as a share of a round's | **0.20** | **0.22** | **0.2** | |

**The lost slots** had not been noticed. A conviction strikes the key from every non-final round, so the new base is four deltas of 1 MB away from any weights that a host holds. A host with 15 Mbit/s down and 5 up needs
0.55 round lengths for them, 0.17 to compute and 0.41 to upload: 1.13 in all. Eight to ten such hosts miss the deadline after each conviction. Their trace shows 0.63 for the download, because requests are hedged.

**Roofline.** 0.42 per fake gives 0.948, with the fastest auditor starting at once.

| Option | Result |
|---|---|
| An idle referee executes the slots of the hosts that were accepted last, before their headers exist, and convicts on a mismatch | Tried as a patch of the simulation. The delay fell from 0.57 to 0.08 round lengths in all, but the restarted rounds lost 28 slots: 0.948 against 0.935 (one seed). It keeps the referee busy for good, covers about ten slots per round whatever the fleet's size, and lets a referee's faulty device convict a key that nobody has accused |
| The same, but the verdict awaits an auditor's hint | It can save only the referee's 0.19 per fake, which gives about 0.945 |
| The restarted round waits for the late uploads | It gains 0.2 in slots for at least 0.13 in time |
| The restarted round's base omits only the fake, and the older rounds are summed again meanwhile | One delta instead of four, and one sum on the critical path. It would recover the slots, but a conviction would no longer be one atomic entry. Not built |

Reaching 0.95 needs that last option, together with first audits near their limit.
