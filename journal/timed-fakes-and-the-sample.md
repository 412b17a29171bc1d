# A test needed one fake to escape the sample

**Found** by CI, after [the beacon's renewal](beacon-after-a-restore.md) had changed the draws of every seed. The simulated attack `timed_fakes` must end with an advisory, and had none.

**Cause.** Only one of its fakes is placed to become final, and the sample takes that one in 9% of the runs. Seed 0 now drew it, so its host was rightly convicted
before finality. Seeds 1 to 7 had their advisory.

**Fix.** The simulated attack has five such hosts. Its seed and assertions are unchanged, and all five must be convicted. Each of seeds 0 to 23 gave 2 to 6
advisories. The draws still matter if all five fakes are sampled. The attack on real processes requires no advisory, and is unchanged.

**Test.** `test_attack_in_simulation_with_duplicated_messages` in `tests/adversary/test_attacks.py`.
