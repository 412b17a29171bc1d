# Removed and malformed referees on the nodes

Found by an independent test of recovery, by a model that had not written the code.

## A removed referee returned at every restart

In 12 restarts of machines, a client with the removed referee's key had 11 proposals applied. The removal
existed only in the ledger. A starting node trusted `peers.pem`, and applied the orders later, by polling
every 0.2 s while it served.

A node now accepts no referee's connection until it has caught up with the ledger, and applies orders as
soon as it has applied their entries. A later `AddReferee` of a removed name is ignored. Storing the
removal in the data directory would not do: a replaced machine has none.

A test by another model then had a removed referee propose through a follower that had been cut off during the removal. A
replica now passes a read barrier before it forwards a referee's proposal, and checks the caller against that state.

Cost: one round trip per proposal of a referee. After a node's start, referees connect to it only once it has caught up.

## A malformed order ended every node

An `AddReferee` with port 65537 raised an exception in a task of every node, at every start. Nodes now log
and skip such an order, with the validation that `submit_order` uses, so stored ledgers recover too.

The same mistake elsewhere:

- A follower ended at an entry or snapshot that it could not decode. It now reports `ledger_unreadable`
  and asks the next replica. A replica cannot skip an entry, and exits with a message that names it.
- A follower's poll, the liveness report and the repair of final rounds ended the process at any error of a
  peer other than `unavailable`.

## Tests

`tests/replica/test_referee_membership.py`.
