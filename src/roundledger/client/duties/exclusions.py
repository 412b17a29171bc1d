"""What an executor knows of the amendments. A result without one would convict its signer."""

from typing import NamedTuple

from roundledger.client.calls.session import WITNESS_COUNT, Session
from roundledger.protocol.amendments import NO_AMENDMENTS, Amendments
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.ownership import GET_TAKEDOWNS
from roundledger.protocol.api.participation import Duties
from roundledger.protocol.digests import Digest
from roundledger.protocol.replies import UnavailableError
from roundledger.training.exclusions import ChunkMap

# The name under which a node reports its own copy of the ledger.
_LOCAL_NAME = "local"


class _Report(NamedTuple):
    """One node's claim: this list is complete for the rounds up to `opened_round`."""

    node_name: str
    digest: Digest
    opened_round: int


class KnownExclusions:
    """Uses a list for a round only once two nodes have reported it with that round opened.

    A ledger logs each amendment before the first round that it affects. But one node may hold a
    wrong list, and a restore from a backup can replace the list by any other.
    """

    def __init__(self, manifest_version: int) -> None:
        self._can_exist = manifest_version > 1
        self.amendments = NO_AMENDMENTS
        self._digest = NO_AMENDMENTS.compute_digest()
        # Increases when the amendments of a confirmed round change, which only a restore does.
        self.revision = 0
        # A node has reported another list since the last confirmation.
        self.is_contradicted = False
        self._confirmed_round = 0
        self._latest_report: _Report | None = None

    def observe_ledger(self, amendments: Amendments, opened_round: int) -> None:
        """Both arguments must describe one state of this node's own ledger."""
        self._observe_report(_Report(_LOCAL_NAME, amendments.compute_digest(), opened_round))

    def observe_duties(self, duties: Duties, replica_name: str) -> None:
        numbers = [duties.final_round, duties.assignment.round_number if duties.assignment else 0]
        numbers += [task.header.body.slot.round_number for task in duties.audits]
        numbers += [task.header.body.slot.round_number for task in duties.disputes]
        digest = duties.exclusions_digest or NO_AMENDMENTS.compute_digest()
        self._observe_report(_Report(replica_name, digest, max(numbers)))

    def forget_rounds(self) -> None:
        """Confirm every round again, because the ledger went back."""
        self._confirmed_round, self._latest_report = 0, None

    def request_confirmation(self) -> None:
        """Trust no earlier report. Without polls, nothing would show a restore."""
        self.is_contradicted, self._latest_report = self._can_exist, None

    async def fetch_chunk_map(self, session: Session, round_number: int) -> ChunkMap:
        return ChunkMap(await self.fetch_amendments(session, round_number), round_number)

    async def fetch_amendments(self, session: Session, round_number: int) -> Amendments:
        """Return a list that is complete for the round, and may hold those of later ones."""
        if self._can_exist:
            self.is_contradicted |= self.amendments.compute_digest() != self._digest
            if self.is_contradicted or round_number > self._confirmed_round:
                await self._confirm_amendments(session, round_number)
        return self.amendments

    async def predict_amendments(self, session: Session, round_number: int) -> Amendments:
        """Assume that an uncontradicted list still holds. Sign only after `fetch_amendments`."""
        if self.is_contradicted:
            return await self.fetch_amendments(session, round_number)
        return self.amendments

    def _observe_report(self, report: _Report) -> None:
        previous, self._latest_report = self._latest_report, report
        if report.digest != self._digest:
            self.is_contradicted = True
        elif (
            previous and previous.digest == self._digest and previous.node_name != report.node_name
        ):
            opened_round = min(previous.opened_round, report.opened_round)
            self._confirmed_round = max(self._confirmed_round, opened_round)

    async def _confirm_amendments(self, session: Session, round_number: int) -> None:
        """Ask one replica after another until two reports agree, counting the latest one."""
        witness_count = min(WITNESS_COUNT, len(session.replica_names))
        reports: dict[str, _Report] = {}
        if (report := self._latest_report) and report.opened_round >= round_number:
            reports[report.node_name] = report
            if witness_count == 1 and not self.is_contradicted:
                self._confirmed_round = report.opened_round
                return
        last_names = list(reports) if witness_count > 1 else []
        for _ in session.replica_names:
            name, reply = await session.select_replica(
                GET_TAKEDOWNS, Read(), excluded_names=last_names
            )
            if reply.last_opened_round >= round_number:
                digest = reply.amendments.compute_digest()
                reports[name] = _Report(name, digest, reply.last_opened_round)
                rounds = [item.opened_round for item in reports.values() if item.digest == digest]
                if len(rounds) >= witness_count:
                    self._adopt_amendments(reply.amendments, digest, min(rounds))
                    if (latest := self._latest_report) and latest is not report:
                        self.is_contradicted = latest.digest != digest  # It may be the newer one.
                    return
            for last_name in last_names:
                session.suspect_node(last_name)  # So that a third replica decides.
            last_names = [name]
        raise UnavailableError(
            f"the amendments of round {round_number} are not known yet: no {witness_count} "
            "replicas report the same ones"
        )

    def _adopt_amendments(self, amendments: Amendments, digest: Digest, opened_round: int) -> None:
        old, new = (
            item.select_round(self._confirmed_round) for item in (self.amendments, amendments)
        )
        if old != new:
            self.revision += 1
            self._confirmed_round = 0
        self.amendments, self._digest, self.is_contradicted = amendments, digest, False
        self._confirmed_round = max(self._confirmed_round, opened_round)
