# Signed digests for the self-test

**Problem.** A GPU's self-test compared two whole steps with the same machine's CPU, at every start. At 1.2 billion
parameters and 4 x 1,024 tokens, those CPU steps took 882 s and 29 GiB on one thread of a Xeon. A volunteer missed ten rounds at each
restart, and a computer with 16 GB could not join at all. The expected digests are the same on every machine.

| Option | Outcome |
|---|---|
| Cache the CPU's result in the state directory | The first start stays as long and as large |
| Test only one layer | The largest offsets occur only at full depth, and a fault there convicts the volunteer |
| Rely on an audited final contribution | There is none in the first rounds, and it needs the download first |
| `init` computes the digests and signs them | Chosen |

`init` computes them twice, because one flipped bit would lock every correct device out of a run that cannot be amended.
CPUs must match them too: before, nothing tested a CPU at full depth.

## Where they are

| Option | Outcome |
|---|---|
| Half of `program_digest`, as for a plug-in's release, or a program setting | Hidden in another field, and an error could not name the step |
| A model file in the dataset | `fetch` would publish it with the checkpoint, and the test would need a download |
| A version 3 manifest, which is version 2 and one record with named fields | Chosen. Later fields need no further version. Runs without such a field keep version 2, so their formats do not change |

The test has its own seed and tokens. A successor that changes only the data, the seed or `local_steps` above two thus inherits the digests, and a
hand-over or a restore does not wait for four CPU steps.

An owner's machine may be smaller than a CPU host. `init` then refuses before it tokenizes, and names `sign_self_test = false`. Falling
back by itself would silently give every GPU volunteer the old cost for the whole run.

`verify` and `replay` sign nothing, and skip this test.
