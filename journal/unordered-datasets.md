# What an added dataset left out

Three gaps of [added data](added-data.md) were closed together.

## Shards without an order

`data add` uploads before it orders, so an abandoned addition stayed on every aggregator. Deleting it must never race with its order.

| Option | Result |
|---|---|
| Delete once another addition takes its index | Safe without a clock, but nothing is deleted if no other follows |
| Bind the grant to an order number | Any other order during a long upload would void it |
| Delete every directory that the ledger does not name | Loses data: a successor holds its datasets before it logs its first orders |
| **A lease of 24 hours from the last uploaded shard** | Chosen |

Only an upload that creates the directory writes the marker, and the ledger's order removes it. A deletion needs a linearizable read of the ledger after the expiry. The command
renews the lease hourly, because one aggregator can finish long before a majority. An order that comes even later [is refused](late-order-of-added-data.md).

## The model card

A card must follow from the checkpoint's file alone, so the certificate has to name the additions. Adding their signed orders to its list was rejected, because verifiers take every order
there but a withdrawal for a change of keys. They are a field of `CertifiedNotices`, with their first rounds. Runs without added data keep their bytes.

## `dataset_url`

Hosts read `URL/added-ROOT/`, the layout of the owner's own directory. Each dataset has its own retry delay, or one unpublished addition would keep hosts from the whole mirror.
