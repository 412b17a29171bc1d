# The servers' kernel time

## Question

At full size the servers used 676 core-seconds per round, where a slice on one machine predicted 465
([where the time goes](where-the-time-goes.md)). They spent as long in the kernel as in user code. One machine cannot show why,
because its nodes share one page cache, one loopback interface and idle cores.

So: on three separate two-core machines with the load of three servers of that run, which functions use the time, and how much of it
belongs to the machines' network and not to the nodes?

## Method

Commit a026b91f, `benchmarks.real_size --parameters 150000000 --stripes 2 --round-seconds 90 --mixed-fleet`, with an archive and a mirror.
Each server has one aggregator and one replica. `perf record -a -e cpu-clock` sampled one of them for two rounds, while sums were being archived.

## Answer

**Most of the kernel time is not the nodes'.** The machine was busy for 55 core-seconds per round. Its nodes used 36, a fifth of that in the
kernel. The tunnel that connects these virtual machines used 9.4, and their other services and the benchmark's sampler most of the rest.
Page faults, the first guess, are negligible: about 1,300 per second.

| Core-seconds per round | Interpreter | Kernel | Compiled kernels | Hashes and ciphers | Other | Total |
|---|---|---|---|---|---|---|
| Aggregator, event loop | 4.3 | 1.9 | 0 | 0.8 | 1.3 | 8.3 |
| Aggregator, threads | 2.0 | 3.0 | 3.7 | 2.9 | 1.1 | 12.7 |
| Replica | 9.8 | 2.5 | 0 | 0.8 | 2.0 | 15.1 |

The arithmetic, hashes and ciphers that the job needs are a third of an aggregator's time. The interpreter and thread switches are the gap: an aggregator's event loop
was switched out 390 times a second, and its threads about 700 times.

## After fewer wake-ups

Loopback has no cost per wake-up that would show the gain. So, on the same kind of machine: what do the changes save, and does a server with one
core and 4 GiB carry the same share? The full size on 24 cores needs that.

Commit 989f52a3, twice the parameters on six servers, of which three have one core; five replicas; rounds 6 and 7.

| Core-seconds per round | Before | After |
|---|---|---|
| An aggregator | 21 (sampled), about 26 (counted) | 16.3, 18.1 and 22.7 on one core; 22.2 and 26.1 on two |
| A replica | 15 to 20 | 6 to 8 as a follower, 16 as the leader |

The machines differ more than the two commits: other tenants took 7 to 20% of their cycles, and the CPU times follow that share. One core and
4 GiB carry the share, with little to spare. An aggregator holds 2.5 to 2.65 GB, and up to 3.5 GB while four rounds are summed again.

The first delta was slow again (12 s in the median), although every kernel had been compiled. During those seconds, each host machine's one event loop was
in the kernel or had lost its core, while it received 300 hosts' deltas into memory that the virtual machine had never touched. That points to the load generator.
