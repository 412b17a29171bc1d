# Where the time goes at full size

## Question

Slices on one machine give the CPU cost of a stripe. They cannot show which machine finishes last, or what the others
wait for meanwhile, because servers and hosts share the same cores and have no links. The full size also needs about
350 GB of disk and 250 GB of memory, which one machine here lacks.

So: with 600 hosts and 1.2 billion parameters on separate machines, how far is each phase of a round from its limit,
and is the rest computing, sending, disk, waiting or a tail? The disks of 25 GB set the number of servers at 24.
