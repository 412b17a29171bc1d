# Who a rollback waits for

**Problem.** At full size, on 24 servers of one core, summing four rounds again took 30 s in one run and 51 s in the next, against a target of 12 s. The second delayed a round by 9 s.
Two earlier rounds of that run were sealed 9 and 4 s late.

**The wrong guess was slow kernels.** Each aggregator records when it has a result, and each machine samples its cores, link and disk:

| Aggregator, in the second run | Its last result, seconds after the conviction | Its share of its core |
|---|---|---|
| The fastest; the median | 10; 17 | About half. The network's tunnel, other tenants and uploads take the rest |
| The peers of a replaced member: beside a follower; beside the leader | 32; 51 | 45%; 27% |
| That replacement | 12 for one stripe, and none for the other | |

A group commits with its second member, so that stripe waited for the slowest machine of the run. The causes below are inferred from those samples.

| Cause | Change |
|---|---|
| The rollback abandoned the state that the replacement had copied. It replayed from an old one, and then downloaded a state from the member that the group was waiting for | A new member copies its peers' final snapshot in advance, whenever that saves two rounds |
| The gap that the abandoned copy had left in its history remained, so it could report no result until it had written further snapshots | A rollback drops the gaps of the rounds that it abandons |
| The slow member also replayed its other stripe, which the group had committed without it | A stripe behind the head yields to one that derives a sealed round |
| Bulk work resumed after a fifth of a round, however long the rollback took | It pauses while a sealed round is derived |
| The late rounds: the archive's copy of a state ran through the peak of the uploads, on a full core | Bulk work pauses while uploads wait, and that copy asks before every 64 MiB |

The first third of a round is exempt from the last pause, and no pause exceeds two rounds. An overload that never ends therefore stops neither the screens nor the archive.
These changes have tests in simulated time. Their gains were not timed one by one, because a slice on one machine has no slow member.

## What stands in the way

A result takes about 0.85 s of CPU per stripe of 75 million parameters, so eight of them, two snapshots and a fresh array take about 9 s. Twelve seconds need three quarters of a core.

| Idea | Why it was not built |
|---|---|
| Members divide the stripes, since two of three results suffice | With two stripes per process, one member still derives both |
| Decode, step and hash one block at a time, without a second sum | An estimated 1.2 s, mostly page faults, for a second path through the step |
| Store the oldest round's sum after its commit | 0.7 s. Its backup would then add all updates again |
