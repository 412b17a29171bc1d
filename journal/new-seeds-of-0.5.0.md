# New simulator seeds for release 0.5.0

**Method.** Seeds from 61,000,000 on, with `--check-history`, in batches of 250. Every other batch had `wrong_message`, `wrong_cache` or `wrong_command`. The batches followed the code as it changed.

| Commit | Seeds without wrong values | With them |
|---|---|---|
| f42af3c7 | 2,000 | 1,500 |
| 4e845a5c | 2,000 | 1,750 |
| c837d66a | 1,000 | 1,000 |

That is 9,250 of the intended 20,000, and 13 of them failed.

| Seed | Failure | Result |
|---|---|---|
| 61000025 and six more | A reply missed an enrollment | [Fixed](application-during-an-approval.md) |
| 61011099 | One host lost every slot beside a cut-off aggregator | [Fixed](upload-held-until-the-seal.md) |
| 61003975 | A leader refused every order | [Fixed](orders-behind-a-slow-disk.md) |
| 61013750 | An acknowledged challenge was "not logged" | The checker did not know that `late_game` logs one |
| 61021092 | A hand-over was refused | The scenario did not expect the documented refusal after an advisory. It now requires that advisory |
| 61011858 | One host lost every slot in a healthy cluster | Not changed. The seed's reduced limits declare any write congested and allow one upload at a time. The host then needs 0.45 s for a round of 0.4 s |
| 61003945 | The ledger served only reads | Not changed. All nodes crashed during the ledger's first write, and one replica then got an old disk. One copy beside empty directories is how a restored backup looks, so the run waits for `continue`, which the scenario does not send |
