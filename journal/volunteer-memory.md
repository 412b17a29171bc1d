# A volunteer's memory

**Problem.** Under a cgroup limit of 768 MiB, `join` of a run with 8 million parameters grew from 273 to 1,239 MiB in 36 rounds, because
its cache of weights had a fixed default of 1 GiB. Nothing compared a run with the machine: a small GPU ended in a traceback, and
short main memory in the kernel's killer, after the download.

A program now states its needs (`fit_memory`), and the client divides the limit. It uses the machine's or the cgroup's total and not the
momentarily free memory, which would refuse a machine because of a browser that the kernel can swap out. The same run then peaked at 375 MiB.

## Suspended executions

A displaced Llama execution keeps its weights and both moments, 13.8 GiB at 1.2 billion parameters.

| Option | Outcome |
|---|---|
| Always reserve that | A 32 GB computer with a small GPU could not join |
| Spill it to disk | One suspension per 90 s round writes 14 TB a day to a volunteer's SSD |
| Never displace an audit | The host misses its own deadline |
| Keep it if it fits, and otherwise start that execution again | Chosen. A small machine whose audits do not fit between its contributions then finishes none, and others get them after the timeout |

A dispute's trace needs about seven times the weights. A client without that memory stays silent, and the referee re-executes, which it does for a real model anyway.

The last row later proved too weak. With contributions of 6 s in rounds of 10 s, a simulated host restarted one audit in each of ten rounds and finished none.
An execution that has lost its progress once now keeps the device, and that audit ends within three rounds. The host's own update starts late once.

## Key files

Kubernetes' `fsGroup` gives a group of the process the owner's permissions on every file, at each mount. Changing the mode back could lock
out the next pod, which may have another user id. Accepting any group permission would also accept a key that was copied with a umask of 027. Only
the volume's pattern is accepted: equal bits for the owner and for a group of the process, and none for others.
That also matched a desktop's umask of 007 with a shared group such as `users`, so the group must have no other account in the machine's databases.
