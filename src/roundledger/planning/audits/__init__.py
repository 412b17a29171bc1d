"""The leader's decisions about audits.

base, version1, version2    a planner for each ledger version
auditors, weights           who is online, whose audits have timed out, and each key's capacity
idle_work, answer_times     duplicates, spare audits and probes, and which audits end late
pacing                      the pause between rounds while audits are behind
targets, throughput         the coverage and best-effort audits of a sampled run, and how many
"""
