# Several GPUs, saved options and the service

**Problem.** A process used one GPU and one invite. Each further card needed its own process, download and 9.2 GiB of weights at 1.2B, and with `auto` all
chose the same card. Stopping for a game meant finding the invite and the options again. Nothing here has run on several real GPUs.

| Option | Outcome |
|---|---|
| Divide one contribution among GPUs | A weight gradient's rows share a scale over all tokens, so the bytes would change |
| One scheduler whose threads take any free GPU | A suspended execution can resume on a card that another one fills |
| One invite, and the other GPUs only audit | Eight cards would make one update per round |
| A scheduler for each device, and several invites in one process | Chosen. The scheduler did not change. A job goes to the device with the fewest jobs that are at least as urgent |

Launching a step's kernels takes about 50 ms of Python at 1.2B, so one process feeds about four cards at 0.2 s per step (an estimate).

| Pause and hours | Outcome |
|---|---|
| Inside `join` | It would keep the CUDA context, up to 15 GiB of pinned memory and the weights |
| systemd timers | A boot within the hours needs a second mechanism, and other systems have none |
| A small parent process that starts and stops `join` | Chosen. Each start repeats the self-test |
