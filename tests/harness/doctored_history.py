"""Changes a recorded history, so that a check of the history checker must fire."""

import shutil
from itertools import zip_longest
from unittest.mock import patch

from msgspec.structs import replace

from roundledger.harness.checker import check_history, history_check
from roundledger.harness.checker.inputs import Decision
from roundledger.harness.decisions import derive_decisions
from roundledger.harness.loadtest import history as files
from roundledger.protocol import entries, orders
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.manifest import verify_manifest
from roundledger.protocol.replies import ErrorReply
from roundledger.protocol.signatures import Signed
from tests.harness.simulated_history import (
    CHEATER_INDEX,
)


def replace_path(value, path, new_value):
    """Return `value` with the field at the dotted `path` replaced. A number indexes a tuple."""
    name, _, rest = path.partition(".")
    child = value[int(name)] if name.isdigit() else getattr(value, name)
    child = replace_path(child, rest, new_value) if rest else new_value
    if name.isdigit():
        return (*value[: int(name)], child, *value[int(name) + 1 :])
    return replace(value, **{name: child})


class DoctoredHistory:
    """Each `add_` method appends a changed copy of the last matching successful call."""

    def __init__(self, source, directory):
        self.directory = shutil.copytree(source, directory, ignore=shutil.ignore_patterns("calls"))
        self.summary = files.read_summary(source)
        self.entries = list(files.iterate_entries(source))
        run = verify_manifest(self.summary.manifest, self.summary.manifest.body.owner_key)
        self.decisions = [decision for _, decision in derive_decisions(run, self.entries)]
        self.calls = sorted(files.iterate_calls(source), key=lambda call: call.end_seconds)

    def list_violations(self):
        files.write_records(self.directory / files.SUMMARY_FILE, [self.summary])
        files.write_records(self.directory / files.LEDGER_FILE, self.entries)
        files.write_records(self.directory / files.CALLS_DIRECTORY / "all.bin", self.calls)
        # As if a faulty ledger had decided about the doctored entries as about the original ones.
        ledger = zip_longest(self.entries, self.decisions, fillvalue=Decision())
        with patch.object(history_check, "derive_decisions", return_value=ledger):
            return check_history(self.directory)

    def find_call(self, endpoint_name, condition=lambda reply: True):
        calls = (call for call in reversed(self.calls) if call.endpoint_name == endpoint_name)
        return next(call for call in calls if call.reply and condition(call.decode_reply()))

    def add_call(self, endpoint_name, path, value):
        self.calls.append(replace_path(self.find_call(endpoint_name), path, value))

    def add_reply(self, endpoint_name, path, value, condition=lambda reply: True):
        call = self.find_call(endpoint_name, condition)
        reply = replace_path(call.decode_reply(), path, value)
        self.calls.append(replace(call, reply=encode(reply)))

    def add_request(self, endpoint_name, path, value):
        request = replace_path(self.find_call(endpoint_name).decode_request(), path, value)
        self.add_call(endpoint_name, "request", encode(request))

    def add_error(self, endpoint_name, code, condition=lambda reply: True):
        call = self.find_call(endpoint_name, condition)
        error = ErrorReply(code, "doctored", call.decode_reply().position)
        self.calls.append(replace(call, reply=None, error=error))

    def list_entries(self, *command_types):
        """Return (offset in `entries`, entry) for each entry of those types."""
        decoded = [(i, decode(data, entries.Entry)) for i, data in enumerate(self.entries) if data]
        return [item for item in decoded if isinstance(item[1].command, command_types)]

    def list_headers(self):
        commands = (entry.command for _, entry in self.list_entries(entries.Accept))
        return [header for command in commands for header in command.headers]

    def find_first_header(self):
        """Return that of an honest host in round 1, which every lineage keeps."""
        headers = self.list_headers()
        return next(header for header in headers if header.body.executor_index != CHEATER_INDEX)

    def erase_entries(self, *command_types):
        for offset, _ in self.list_entries(*command_types):
            self.entries[offset] = b""


def insert_order(history, action, *erased_types, offset=0):
    """Replace an entry, by default the first, which consensus left empty."""
    order = Signed(orders.Order(1, action), bytes(64))
    history.entries[offset] = encode(entries.Entry(0, entries.ApplyOrder(order)))
    history.erase_entries(*erased_types)


def require_violations(source, directory, check, cases):
    for index, (phrase, doctor_history, *arguments) in enumerate(cases):
        history = DoctoredHistory(source, directory / str(index))
        doctor_history(history, *arguments)
        messages = [item.message for item in history.list_violations() if item.check is check]
        assert any(phrase in message for message in messages), (phrase, messages)
