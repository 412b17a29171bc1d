# The full size after the work on rollbacks and commits

## Question

On 24 servers with one core each, release 0.4.0 took 47 s to sum four rounds again, 3.6 s from a seal to its commit, and 544 core-seconds per round ([where the time goes](where-the-time-goes.md)).
What are these now, and does finality keep up within disks of 25 GB while every pass is repeated?

Slices on one machine give the cost of a stripe, but not the tail of eight groups whose members share a core with a replica. The run holds 60 GB of optimizer state, and writes 48 GB per round.
The disks set the number of servers at 24, and the hosts' weights need 16 machines, as before.
