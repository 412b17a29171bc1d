# The servers' kernel time

## Question

At full size the servers used 729 core-seconds per round, where a slice on one machine predicted 465
([where the time goes](where-the-time-goes.md)). They spent as long in the kernel as in user code. One machine cannot show why,
because its nodes share one page cache, one loopback interface and idle cores.

So: on three separate two-core machines with the load of three servers of that run, which functions use the time, and how much of it
belongs to the machines' network and not to the nodes?
