# The volunteer's service worked during a pause, outside its hours, or on another GPU

**Found by** independent tests of the volunteer's client and of outside services, by models that had not written the code.

| How it showed | Cause | Fix |
|---|---|---|
| After one start with another invite, `service pause` reported success and the service worked on | Each command took the directory of the last start | `install` and `run` register their directory. `pause`, `resume` and `uninstall` act on all registered ones, and fail without one. `install` asks for `--state-directory` if the last start and the installed service differ |
| The worker of a killed `service run` trained on, and locked the next service out | It did not watch its parent | It gets the service's process id, and asks the kernel for SIGKILL at that process's end. The request outlasts a plug-in's restart |
| The hours stayed in the time zone of the service's start | glibc's `localtime_r` loads the zone once | `tzset` before each check |
| The unit had `CUDA_VISIBLE_DEVICES`, but not `CUDA_DEVICE_ORDER` | A list of single names | The unit keeps whole families of variables |
| `CUDA_VISIBLE_DEVICES=1 roundledger join`, then `service install`, lost the selection. Found while fixing the row above | The unit has only the variables of `install` | Each start saves both GPU variables with its options. They are the worker's defaults |
| systemd refused the unit if the interpreter's path had a quote or a backslash | It allows neither in an executable's path | The interpreter is an argument of `nice` |

**Rejected.** A lock that shows a running service: a pause must also hold for one that starts at the next login. `env` alone as the executable: it takes a path with `=` for a variable.

**Cost.** `service pause` fails until a service has been installed or run once. Only Linux ends the worker with its parent.

**Tests.** `tests/cli/test_service.py`. It checks the unit with `systemd-analyze` where that exists.
