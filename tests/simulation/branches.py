"""Continues one simulation in several ways, without repeating its common beginning."""

import asyncio
import multiprocessing
import os
import traceback


class Branches:
    def __init__(self):
        # For each finished branch: its result, and its traceback if it failed.
        self._outcomes = []
        # Set only in the process of a branch.
        self._sender = None

    def fork_branch(self):
        """Return True in a copy of this process, and False here once that copy has ended."""
        receiver, sender = multiprocessing.Pipe(duplex=False)
        loop = asyncio._get_running_loop()
        if not (process_id := os.fork()):
            asyncio._set_running_loop(loop)  # asyncio forgets it at a fork.
            self._sender = sender
            return True
        sender.close()
        # An exception would reach the simulated node that called this, which might handle it.
        try:
            self._outcomes.append(receiver.recv())
        except Exception:
            self._outcomes.append((None, traceback.format_exc()))
        receiver.close()
        os.waitpid(process_id, 0)
        return False

    def collect_results(self, function):
        """Return the results of `function` in each branch that it forks, and lastly its own."""
        try:
            result = function()
            if self._sender:
                self._sender.send((result, None))
        except BaseException:
            if self._sender:
                self._sender.send((None, traceback.format_exc()))
            raise
        finally:
            if self._sender:
                os._exit(0)
        for index, (_, failure) in enumerate(self._outcomes):
            assert not failure, f"branch {index} failed:\n{failure}"
        return [*(item for item, _ in self._outcomes), result]
