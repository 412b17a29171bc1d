# Many addresses could delay a true report of a fake

**Found** by reading [the design of reports](witnesses.md). A referee kept 64 reports, one per address, and paused for nine executions after each. A flood refused a true report, or delayed it past finality.

**Cause.** Nothing told senders apart.

**Fix.** A report may carry a credential, and there are three ranks: the manifest's witnesses, active participants, and everybody else. A key always has a place, a false report suspends the key, and a pause
holds back only its own rank ([at first also later ones](starved-reports.md)). Participants have their own rank because colluders hold keys. One execution answers all reports of a header, and non-final rounds go first.

**Cost.** An idle referee spends up to a tenth of its time on each rank, instead of on all.

**No fix** for a watcher without a listed key: its report differs from a false one only in the result of the execution. A proof of work would favour whoever has more processors, and an honest watcher spends its own on samples.

**Tests.** `tests/referee/test_report_queue.py`. The one without a credential is expected to fail.
