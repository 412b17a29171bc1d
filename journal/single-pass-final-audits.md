# One colluder could end the audit of a convicted key's final fake

**Found by** reading the documents' own limits, by a model that had not written the code.

**Symptom.** A final audit ended with one pass, whose signer was not liable. If a colluder was drawn, the fake kept its place without an advisory, at no risk to the colluder.

**Cause.** The state kept no pass of a final contribution.

**Fix.** Under revision 3 the first pass stays with the pending audit. The next reveal draws another operator, or the referee if there is none. If the header proves false, the first passer is convicted, which voids its other passes. A pass whose signer is convicted meanwhile does not count.
With a share c of colluders in the draw, a fake escapes with probability c² instead of c.

Citing the first pass by its log index would need no state, but the transition cannot read an earlier entry.

**Cost.** Each final audit takes two executions and two reveals, so `retire` waits twice as long after a conviction.

**Test.** `tests/audits/test_final_audits.py`. The history checker now models these passes, and the simulator accepts a final fake without an advisory only after two.
