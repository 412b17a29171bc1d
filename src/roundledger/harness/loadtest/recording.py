"""Writes every call of a process's clients to the history."""

import io
import os
import time
from pathlib import Path

from msgspec import Struct, structs

from roundledger.harness.loadtest.history import (
    CALLS_DIRECTORY,
    BulkBytes,
    Call,
    append_record,
    iterate_calls,
)
from roundledger.protocol.api.participation import Duties
from roundledger.protocol.api.stripes import ByteRange, StripeUpload
from roundledger.protocol.digests import hash_object
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.replies import ErrorReply, Position, RequestError
from roundledger.protocol.rpc import Endpoint, ReplyT, RequestT, Transport

MAX_BUFFERED_BYTES = 256 * 1024


class CallLog:
    """The file receives whole records only, because its process ends by being killed."""

    def __init__(self, history_directory: Path) -> None:
        self._path = history_directory / CALLS_DIRECTORY / f"{os.getpid()}.bin"
        self._path.parent.mkdir(parents=True, exist_ok=True)
        self._buffer = io.BytesIO()

    def append_call(self, call: Call) -> None:
        append_record(self._buffer, call)
        if self._buffer.tell() >= MAX_BUFFERED_BYTES:
            self.flush()

    def flush(self) -> None:
        with self._path.open("ab") as file:
            file.write(self._buffer.getvalue())
        self._buffer = io.BytesIO()


class RecordingTransport:
    def __init__(
        self,
        inner: Transport,
        log: CallLog,
        client_name: str,
        participant_index: ParticipantIndex | None = None,
    ) -> None:
        self._inner = inner
        self._log = log
        self._client_name = client_name
        self._participant_index = participant_index

    async def call(
        self,
        node_name: str,
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
        *,
        timeout_ms: int,
    ) -> ReplyT:
        start_seconds = time.monotonic()
        encoded_reply = reply_bulk = error_reply = None
        try:
            reply = await self._inner.call(node_name, endpoint, request, timeout_ms=timeout_ms)
            encoded_reply, reply_bulk = _encode_without_bulk(reply)
            return reply
        except RequestError as error:
            error_reply = ErrorReply(
                error.code, str(error), error.position, error.retry_after_ms, error.assignment
            )
            raise
        finally:
            encoded_request, request_bulk = _encode_without_bulk(request)
            call = Call(
                client_name=self._client_name,
                participant_index=self._participant_index,
                node_name=node_name,
                endpoint_name=endpoint.name,
                start_seconds=start_seconds,
                end_seconds=time.monotonic(),
                request=encoded_request,
                reply=encoded_reply,
                error=error_reply,
                bulk=request_bulk or reply_bulk,
            )
            self._log.append_call(call)


class _AnyReply(Struct):
    position: Position | None = None


def find_highest_index(history_directory: Path) -> int:
    """Return the highest log index that a recorded reply or error carries."""
    highest_index = 0
    for call in iterate_calls(history_directory):
        answer = decode(call.reply, _AnyReply) if call.reply else call.error
        if answer and answer.position:
            highest_index = max(highest_index, answer.position.log_index)
    return highest_index


def _encode_without_bulk(message: object) -> tuple[bytes, BulkBytes | None]:
    match message:
        case StripeUpload(payload=data):
            message = structs.replace(message, payload=memoryview(b""))
        case ByteRange(data, total_bytes, is_permanent):
            message = ByteRange(memoryview(b""), total_bytes, is_permanent)
        case Duties(deltas=deltas):
            digests = tuple(memoryview(hash_object(delta)) for delta in deltas)
            return encode(structs.replace(message, deltas=digests)), None
        case _:
            return encode(message), None
    return encode(message), BulkBytes(len(data), hash_object(data))
