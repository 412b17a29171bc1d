"""`GroupCommit` on real threads."""

import threading

import uvloop

from roundledger.server.aggregator.store.group_commit import GroupCommit
from roundledger.storage.disk import StorageError


def test_next_batch_is_written_while_the_event_loop_is_blocked():
    has_started, may_finish = threading.Semaphore(0), threading.Event()
    error, written_batches = StorageError("the disk is full"), []

    def write_batch(items):
        has_started.release()
        may_finish.wait()
        if "failing" in items:
            raise error
        return len(items)

    async def scenario():
        writer = GroupCommit(write_batch, lambda *batch: written_batches.append(batch))
        failed = writer.submit_items(["failing"])
        has_started.acquire()
        cancelled, completed = writer.submit_items(["a", "b"]), writer.submit_items(["c"])
        cancelled.cancel()
        may_finish.set()
        has_started.acquire()
        await writer.wait_until_idle()
        assert (failed.result(), completed.result()) == (error, None)
        assert written_batches == [(["a", "b", "c"], 3)]

    uvloop.run(scenario())
