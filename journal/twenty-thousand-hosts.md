# Convictions among 20,000 hosts on separate machines

## Question

With 20,000 real clients in rounds of 20 s, release 0.4.0 took 51 to 139 s to recompute one round, whose slowest hosts need 17 s. After 200 convictions in one round, nothing committed for 54 s.
Do the changes since then bring these to 22 s and 30 s, with every acknowledged update final?

One machine cannot answer that. Those clients, with their own TLS connections, signatures and audits, need 32 cores beside the 40 of the five servers, and lean clients do not recompute.
The smallest cluster for a comparison is the former one: five servers, four machines for the hosts, and one for the observers.
