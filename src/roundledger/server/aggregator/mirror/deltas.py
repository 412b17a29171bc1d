"""Publishes each of a stripe's deltas as soon as this member has derived it, before its commit.

Every member uploads its own copy, so no host waits for another member or for a takeover. A client
applies a delta only once a commit names its digest. See journal/mirror.md.
"""

from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from typing import NoReturn

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.api.common import MAX_WAIT_MS
from roundledger.protocol.api.mirror import DeltaLookup, MirrorLocation, MirrorObject
from roundledger.protocol.digests import Digest
from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.derive.deriver import Deriver
from roundledger.server.aggregator.mirror.bucket import MirrorBucket, ObjectName
from roundledger.server.aggregator.store.archive import map_objects
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.problems import ProblemRegistry
from roundledger.storage.disk import DamagedRecordError

# Clients wait this long for an upload, and then download from the aggregators.
MAX_UPLOAD_MS = 2_000
# With fewer hosts, a few readers could cause `mirror_bypassed`.
MIN_COUNTED_HOSTS = 8

# A round number and the digest of a delta.
_DeltaKey = tuple[int, Digest]


class DeltaPublisher:
    def __init__(
        self,
        store: StripeStore,
        deriver: Deriver,
        bucket: MirrorBucket,
        problems: ProblemRegistry,
        member_count: int,
    ) -> None:
        self._store = store
        self._deriver = deriver
        self._bucket = bucket
        self._problems = problems
        self._member_count = member_count
        # The copy to which clients are sent. It can be another member's.
        self._names: dict[_DeltaKey, str] = {}
        # When each upload that has yet to succeed was first attempted.
        self._start_times: dict[_DeltaKey, int] = {}
        self._latest_upload_ms = 0
        # By round number: the bytes of its delta that clients have taken from this member.
        self._served_bytes: Counter[int] = Counter()

    async def run(self) -> NoReturn:
        retry_ms = self._store.stripe.settings.retry_interval_ms
        await self._store.changes.background.run_reconciler(self._publish_deltas, retry_ms)

    def replace_names(self, names: Iterable[ObjectName], listed_round: int) -> None:
        """Adopt a listing that began when `listed_round` was the latest final round."""
        listed = {(i.round_number, i.digest): i.text for i in names if i.kind == "delta"}
        self._names = listed | {key: i for key, i in self._names.items() if key[0] >= listed_round}

    async def locate_delta(self, request: DeltaLookup) -> MirrorLocation:
        store, bucket, number = self._store, self._bucket, request.round_number

        def find_key() -> _DeltaKey | None:
            if request.digest:
                return (number, request.digest) if (number, request.digest) in self._names else None
            return next(
                (i for i in self._list_deltas() if i[0] == number and i in self._names), None
            )

        def is_decided() -> bool:
            return bool(find_key()) or number <= store.ledger.state.final_round or self._is_late()

        if self._deriver.is_rebuilding and not is_decided():
            raise UnavailableError("this aggregator is catching up, so it publishes no delta")
        wait_ms = min(MAX_WAIT_MS, request.wait_ms or MAX_UPLOAD_MS)
        await store.changes.background.wait_until(is_decided, wait_ms)
        first_round = bucket.get_first_offered_round("delta", store.ledger.state.final_round)
        if (key := find_key()) is None or number < first_round:
            return MirrorLocation(bucket.url)
        item = MirrorObject(self._names[key], key[1], store.stripe.delta_bytes)
        return MirrorLocation(bucket.url, (item,), number)

    def record_download(self, round_number: int, byte_count: int) -> None:
        if round_number == self._store.ledger.state.head_round:
            self._served_bytes[round_number] += byte_count

    def review_problems(self) -> None:
        """Call this regularly. Only the hosts can tell whether the mirror serves them."""
        store, problems = self._store, self._problems
        state, subject = store.ledger.state, store.stripe.directory
        if is_slow := self._is_late() or self._latest_upload_ms > MAX_UPLOAD_MS:
            message = (
                f"a delta's upload to the mirror takes more than {MAX_UPLOAD_MS} ms, so hosts "
                "download from the aggregators"
            )
            problems.report_problem("mirror_behind", message, subject="deltas " + subject)
        else:
            problems.clear_problem("mirror_behind", subject="deltas " + subject)
        # The hosts have had a whole round to download that delta.
        number, host_count = state.head_round - 1, len(state.active_hosts)
        for outdated in [item for item in self._served_bytes if item < number]:
            del self._served_bytes[outdated]
        download_count = self._served_bytes[number] // store.stripe.delta_bytes
        is_bypassed = 2 * download_count * self._member_count > host_count >= MIN_COUNTED_HOSTS
        if is_bypassed and not is_slow:
            message = (
                f"{download_count} clients took the delta of round {number} from this aggregator; "
                f"check that anyone can read the objects under {self._bucket.url}/, and quickly"
            )
            problems.report_problem("mirror_bypassed", message, subject=subject)
        else:
            problems.clear_problem("mirror_bypassed", subject=subject)

    def _is_late(self) -> bool:
        now_ms = get_monotonic_ms()
        return now_ms - min(self._start_times.values(), default=now_ms) > MAX_UPLOAD_MS

    def _list_deltas(self) -> list[_DeltaKey]:
        """Return those of the current lineage from the latest final round on, newest first."""
        state, index = self._store.ledger.state, self._store.stripe.index
        commits = [state.final_commit, *(round_.commit for round_ in state.rounds.values())]
        keys: list[_DeltaKey] = [(i.round_number, i.results[index].delta) for i in commits if i]
        return list(dict.fromkeys([*keys, *self._deriver.list_uncommitted_deltas()]))[::-1]

    async def _publish_deltas(self) -> None:
        store, now_ms = self._store, get_monotonic_ms()
        self._start_times = {
            key: self._start_times.get(key, now_ms)
            for key in self._list_deltas()
            if key not in self._names and (store.deltas.get(key[1]) or store.rounds.holds(*key))
        }
        await map_objects(self._publish_delta, list(self._start_times))

    async def _publish_delta(self, key: _DeltaKey) -> None:
        name = self._bucket.build_name(key[0], "delta", key[1])
        with suppress(DamagedRecordError):  # Its repair causes another attempt.
            await self._bucket.write_object(name, bytes(await self._store.load_delta(*key)))
            self._names[key] = name.text
            self._latest_upload_ms = get_monotonic_ms() - self._start_times[key]
        del self._start_times[key]
        self._store.changes.background.recheck_conditions()
