"""Checks each entry before it is logged, against values that its author did not compute.

The transition rejects a wrong index or round number on every replica. It trusts signatures,
digests and times, and a logged entry stays for good, so those are checked here.
"""

import asyncio
from collections.abc import Sequence
from typing import Any

from msgspec.structs import replace

from roundledger.ledger.audits.draw_check import DrawChecker
from roundledger.ledger.authentication import (
    get_public_key,
    hash_signature_check,
    iterate_signed_statements,
    verify_command_signatures,
)
from roundledger.ledger.state import LedgerState
from roundledger.protocol import entries
from roundledger.protocol.api.nodes import AggregatorReport
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.draws import DrawAudits
from roundledger.protocol.encoding import decode
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.groups import AdvanceMove
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.manifest import Run
from roundledger.protocol.signatures import Signed, verify_signature
from roundledger.server.caching import LruCache
from roundledger.server.replica.leader.reports import GroupReports

CACHED_SIGNATURE_COUNT = 32_768
SIGNATURES_PER_ITERATION = 64


class SignatureCache:
    """Verifies a participant's statement once, and afterwards only that it has not changed."""

    def __init__(self, run: Run, state: LedgerState) -> None:
        self._run = run
        self._state = state
        self._verified: LruCache[bytes, bool] = LruCache(CACHED_SIGNATURE_COUNT)

    def verify_statement(self, signed: Signed[Any], signer_index: ParticipantIndex) -> None:
        key = hash_signature_check(self._state, signed, signer_index)
        if not self._verified.get(key):
            verify_signature(self._run.run_id, signed, get_public_key(self._state, signer_index))
            self._verified.put(key, True)

    def verify_command(self, command: entries.Command) -> None:
        if isinstance(command, entries.Accept | entries.RecordPasses):
            for signed, signer_index in iterate_signed_statements(command):
                self.verify_statement(signed, signer_index)
        else:
            verify_command_signatures(self._run, self._state, command)

    async def cache_signatures(self, report: AggregatorReport) -> None:
        """Verify a long report in slices. At once, it could outlast the election timeout.

        The aggregator's own checks count. Another header or key would have another digest.
        """
        for stripe in report.stripes:
            for check_digest in stripe.check_digests:
                self._verified.put(check_digest, True)
        headers = [header for stripe in report.stripes for header in stripe.durable_headers]
        for count, header in enumerate(headers[SIGNATURES_PER_ITERATION:], 1):
            self._is_signed(header)
            if count % SIGNATURES_PER_ITERATION == 0:
                await asyncio.sleep(0)

    def remove_unsigned_headers(self, report: AggregatorReport) -> AggregatorReport:
        """Return `report` itself if every header is signed by its executor."""
        stripes = tuple(
            replace(stripe, durable_headers=tuple(filter(self._is_signed, stripe.durable_headers)))
            for stripe in report.stripes
        )
        return report if stripes == report.stripes else replace(report, stripes=stripes)

    def _is_signed(self, header: SignedHeader) -> bool:
        try:
            self.verify_statement(header, header.body.executor_index)
        except VerificationError:
            return False
        return True


class EntryChecker:
    """The checks of one term. `now_ms` is monotonic time."""

    def __init__(
        self,
        signatures: SignatureCache,
        reports: GroupReports,
        draws: DrawChecker,
        time_ms: int,
        now_ms: int,
    ) -> None:
        self._signatures = signatures
        self._reports = reports
        self._draws = draws
        # Ledger time never runs faster than the monotonic clock.
        self._max_offset_ms = time_ms - now_ms

    def verify_entries(self, payloads: Sequence[bytes], now_ms: int) -> None:
        """Decode the bytes that would be logged, and raise `VerificationError` at a wrong one."""
        for payload in payloads:
            entry = decode(payload, entries.Entry)
            if entry.time_ms > (max_time_ms := now_ms + self._max_offset_ms):
                raise VerificationError(f"time_ms={entry.time_ms} exceeds {max_time_ms}")
            self._verify_command(entry.command)

    def _verify_command(self, command: entries.Command) -> None:
        match command:
            case entries.RecordPasses():
                pass  # The receiving replica verified them after it set the request's checksum.
            case entries.Commit(seal_index, results):
                if results != self._reports.find_results(seal_index):
                    raise VerificationError(f"no majority reported the commit of {seal_index=}")
            case entries.Finalize(seal_index):
                if blocker := self._reports.find_storage_blocker(seal_index):
                    raise VerificationError(f"cannot finalize {seal_index=}: {blocker.message}")
            case AdvanceMove(move_id):
                if command not in self._reports.plan_moves():
                    raise VerificationError(f"no target has reported {move_id} as complete")
            case DrawAudits():
                self._draws.check_draws(command)
            case _:
                self._signatures.verify_command(command)
