# A flood of one link kept out the applicants of all links

This was a known issue, found by reading the code.

**Symptom.** Tens of thousands of addresses filled a replica's queue through one public link. Applicants of every other link were refused until the owner closed it.

**Cause.** The queue was divided among addresses only.

**Fix.** If an address lacks just one free slot, its verified application replaces the newest one of the fullest link, provided that link has at least two more than its own. Links under pressure
thus converge to equal parts. A replaced applicant is told at its next renewal, and tries again.

The dynamic threshold that divides the queue among addresses was rejected for links. It would give a run's only link half of the queue.

**Limit.** Nothing tells an honest applicant of the flooded link from the flood, and all links share the 400 applications per second. Proof of work would favour the attacker's hardware.

**Test.** `test_flood_of_one_link_leaves_room_for_the_applicants_of_another`.
