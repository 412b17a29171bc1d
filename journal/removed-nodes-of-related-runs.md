# The removed nodes of a related run

## Problem

A leader polls its ancestors and its successor for verdicts. It accepted the certificate of a node that the owner had removed from that run, and it stayed with a URL for as long as that
answered. In a test, a removed replica that repeated its last report hid a later withdrawal for good.

## Options

| Option | Verdict |
|---|---|
| Refuse removed nodes in TLS | Needed, and not enough: the old report does not list the removal |
| Change the URL at every poll | A dead replica would cost every third poll its timeout |
| **Both, with a change every eight polls** | Chosen. One report of a present replica lists the removal, and makes the ledger reject the old ones |
| Cosigned names of the removed nodes | Former replica keys could then cut off every present node. The report lists the owner's orders, whose signatures the leader checks |
| Fetch `/v1/node-orders` apart from the ledger | A new leader would forget them |

The ledger keeps the union of the names, so an older report removes none.
