# Local clusters and the command line

## Children that end with their parent

| Option | Flaw |
|---|---|
| Cleanup in the parent | Does not run after SIGKILL |
| `PR_SET_PDEATHSIG` | Fires when the starting thread exits, not the process |
| A thread that waits for a pipe to close | A child that a test has paused never runs it |
| The same pipe with `O_ASYNC` and `F_SETSIG` set to SIGKILL | Chosen on Linux |

The thread stays, for a parent that dies before the child has set the flags, and for other systems.

## Ports for many clusters at once

Finding a free port and closing it races with other tests, and again whenever a node is down. Passing
a listening socket avoids that, but then a dead node accepts connections and looks like a silent one.
The parent instead holds a socket that is bound and never listens. The kernel gives that port to
nobody who asks for a free one, the node binds beside it, and a dead node refuses connections.

## Link faults

Firewall rules need root. Proxies in the test's own event loop would stall every link whenever the
test computes, and cause elections. Each node therefore has a proxy process. A blocked direction
holds its bytes, because dropping some from a TCP stream is a fault that no network produces.

## `--help` within 0.3 s

Lazy imports inside Typer commands were the plan, but starting Python and importing Typer took
0.27 s by itself on a loaded machine. The list of commands is a table that prints without Typer, in
0.06 s. A command's own `--help` imports that command's module, and is slower than the target.
