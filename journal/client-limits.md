# Limits that tolerate many hosts behind one address

## Problem

One noisy client must not take all connections, requests or memory. Yet a campus, or any load test,
has thousands of honest hosts at one address. A request's signer is known only after its body has
been read, when the memory is already spent.

## Options

These were compared by reasoning; only the last was built.

| Option | Flaw |
|---|---|
| A fixed limit per address | Low enough to matter, it locks out the campus |
| A limit per connection | A client opens more connections |
| A global limit | The noisy client takes all of it |
| Grant while the address holds less than remains free | Chosen |

A lone address gets half. Addresses that keep releasing and asking converge to equal shares with one
share left free. One class serves all four resources. Its weakness: addresses that arrive one by one
and never release each halve the remainder, so about 17 exhaust 65,536 connections. Honest hosts that
share the noisy client's address suffer with it.

## Details that mattered

- Closing a connection does not cancel its handler, so an abandoned long poll keeps its connection
  slot. Otherwise a client could leave any number of them behind.
- Objects are read in 4 MiB segments that count against the download limit. A slow reader of a large
  checkpoint holds one segment.
- A request over the rate limit waits before it is refused. An immediate refusal costs as much as an
  answer, and the client sends the next one sooner.
- Deadlines are checked once a second against the time of the previous check, so a server that was
  paused first reads what arrived meanwhile.

In `tests/network/test_memory_cap.py`, a server with 200 MB of spare address space faces 800 MB of
unfinished uploads from one address and keeps serving another.
