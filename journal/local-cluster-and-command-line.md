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

Invites need those ports, so the cluster writes them to a file that overrides `urls.toml`. Deleting it
at exit was not enough: after SIGKILL, new invites named dead ports. A process id in the file can be
reused, so the file counts only while its writer holds a lock on it, which the kernel releases.

## Link faults

Firewall rules need root. Proxies in the test's own event loop would stall every link whenever the
test computes, and cause elections. Each node therefore has a proxy process. A blocked direction
holds its bytes, because dropping some from a TCP stream is a fault that no network produces.

## `--help` within 0.3 s

Lazy imports inside Typer commands were the plan, but starting Python and importing Typer took
0.27 s by itself on a loaded machine. The list of commands is a table that prints without Typer, in
0.06 s. A command's own `--help` at first imported that command's module with all that it uses, and
`init --help` took 0.53 s.

| Option | Verdict |
|---|---|
| Help texts generated at build time | A second copy that an editable installation lets go stale |
| A declaration and an implementation module for each command | Every parameter list stands twice |
| Imports inside the commands' functions | Chosen. A test fails if any command's `--help` loads NumPy, asyncio, msgspec or Rich |

With `python -m benchmarks.command_help --repeats 3` at a load average of 35 on 32 cores, `init --help`
took 0.15 s, and the medians of the 22 commands 0.14 to 0.30 s. They all load the same libraries, so that
spread is the machine's. A Typer program with one empty command took 0.12 to 0.19 s.
