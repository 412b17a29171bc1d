"""Checks what aggregators say about the mirror, what clients ask it for, and what it serves."""

from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import Check, ViolationError, require_fields
from roundledger.harness.loadtest.history import Call
from roundledger.protocol.api.mirror import DeltaLookup, MirrorLocation, MirrorObject
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.mirror import MirrorRead, verify_mirror_url


class MirrorChecker:
    """The mirror of a load test is honest, so wrong bytes are those that an aggregator uploaded."""

    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        self._signed_urls: set[tuple[str, bytes | None]] = set()
        # By (URL, name): the objects that aggregators have named.
        self._objects: dict[tuple[str, str], MirrorObject] = {}

    def check_call(self, call: Call, request: object, reply: object) -> None:
        """Take each client's calls in the order of their ends."""
        if isinstance(request, MirrorRead):
            self._check_read(call, request)
        elif isinstance(reply, MirrorLocation) and reply.url is not None:
            self._check_signature(reply.url, reply.url_signature)
            for item in reply.objects:
                self._check_object(request, reply, item)
                first = self._objects.setdefault((reply.url, item.name), item)
                require_fields(
                    Check.IMMUTABLE_OBJECT, item, digest=first.digest, byte_count=first.byte_count
                )

    def _check_signature(self, url: str, signature: bytes | None) -> None:
        if (url, signature) not in self._signed_urls:
            run = self._timeline.run
            try:
                verify_mirror_url(run.run_id, run.manifest.owner_key, url, signature)
            except VerificationError as error:
                raise ViolationError(Check.OWNER_ORDER, f"mirror at {url!r}: {error}") from error
            self._signed_urls.add((url, signature))

    def _check_object(self, request: object, reply: MirrorLocation, item: MirrorObject) -> None:
        if isinstance(request, DeltaLookup):
            require_fields(Check.IMMUTABLE_OBJECT, reply, round_number=request.round_number)
            require_fields(Check.IMMUTABLE_OBJECT, item, digest=request.digest or item.digest)
        elif reply.round_number > self._timeline.states[-1].final.round_number:
            message = f"the mirror has the weights of non-final round {reply.round_number}"
            raise ViolationError(Check.FINAL_ROUND, message)

    def _check_read(self, call: Call, request: MirrorRead) -> None:
        if (item := self._objects.get((call.node_name, request.object_name))) is None:
            message = f"no aggregator has named {request.object_name!r} under a signed URL"
            raise ViolationError(Check.IMMUTABLE_OBJECT, message)
        if call.reply and call.bulk and call.bulk.byte_count == item.byte_count:
            require_fields(Check.IMMUTABLE_OBJECT, call.bulk, digest=item.digest)
