"""The leader's decisions about audits.

base, version1, version2    a planner for each ledger version
auditors, timeouts          who is online, and whose audits have timed out
late_hosts                  whose own slot is overdue
devices, weights, queues    each key's speed, capacity and pending work
idle_work, answer_times     duplicates, spare audits and probes, and which audits end late
repeats, spares             how many passes are repeated, and which others get a spare audit
pacing                      the pause between rounds while audits are behind
additions, targets          the coverage and best-effort audits of a sampled run
throughput                  how many of those an auditor gets
"""
