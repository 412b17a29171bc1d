# A hint was executed until its round was final, and held that round

**Found by** a virtual-time trace of `scenarios/incidents/slow-referees.toml`, by a model that was measuring its goodput.

**Symptom.** No round became final for over 14 round lengths after the first burst. The ledger had rejected 46 verdicts with "the header is already settled", most of them about the same few headers.

**Cause.** A key signed a fake in the open round, and an auditor hinted at it. Another key's conviction then restarted that round, which abandoned the header, and then the key was convicted for another slot. A verdict on the
abandoned header now changed nothing, so the ledger rejected it and the header got no finding. A hint ended only with a finding, or when its header proved correct. Both referees therefore repeated the confirmed execution,
ahead of the checks that held finality, and the growing queue had sealed rounds recomputed.

**Fix.** A hint ends when neither the executor nor a passer of its header can be convicted. A struck header has a case of its own.

| Option | Verdict |
|---|---|
| End every hint after one execution | It still wastes that execution and its confirmation |
| End it with the executor's conviction | A colluder that passed the abandoned fake would go free |

**Its own gain** is within the noise of a smaller fleet, which had only 3 to 11 such rejections: see the first row of [the other changes](referee-bursts.md).

**Tests.** The first two of `tests/referee/test_bursts.py`.
