# Named rules, and records that can gain a field

## Problem

About 90 comparisons of version numbers in 48 files decided which rules a ledger has, and `draws_at_acceptance` often meant only "version 2".
Records are arrays, so new facts had been put into a signature's suffix and into the value of an order's number. The leader probed its peers'
releases before it logged a revision or a beacon renewal, although a cluster never mixes releases.

## Decision

`protocol/rules.py` has one frozen `Rules` value per manifest version and revision, with one named field per difference. The leader logs the latest
revision before any other command and takes no proposal until then, so no request is judged under old rules. A ledger may skip a revision.

New records are maps that omit default values, so an added field changes no earlier encoding.

| Question | Answer | Reason |
|---|---|---|
| Where does `state.rules` come from? | A table on the manifest's class, indexed by the revision | A first version stored the version in the state. That duplicated the manifest, and tests that replace the manifest then had other rules |
| Order of a map's keys | Fields are declared alphabetically, and a test checks it | msgspec sorts a struct's fields only with an option that would also move the payload of bulk messages. Verifiers in other languages sort keys |
| Commands and orders | A tagged array whose one element is a map | One union cannot hold both array-like and map-like structs |
| A new field of a released array | A union of the old element and a map, in the same position | The same restriction does not apply to a list or an integer beside a map |
| A command or order that no stored ledger has | May apply in every version | It cannot change a replay. `retire` and invites with ids use this, so version 1 runs need no second code path |

## The two hidden fields

| Field | Decision | Reason |
|---|---|---|
| An order's authorization, after its signature | A named element of requests and order files. Only the reader of 0.3.0's files splits a signature | Nothing else depended on the suffix |
| Whether an order needs one: a multiple of 1,000 from 10^15 on | Every order from 10^15 on, which is every order that is numbered by the clock | The multiples only let release 0.2.0 add 1 to a later ledger's number. The threshold must stay while the order files of 0.1.0 and 0.2.0 are valid, because they have no authorization |
| The exclusions digest, after the signature of a header or a pass | Unchanged, not built | Stored ledgers need its reader for good, so a named form would be a second one, in every comparison of two headers. It would also give headers a variable layout on the hottest path |
