"""Withholds the draws of a version 2 run after each start of a replica, until a `RenewBeacon`.

No node can tell a restart from a restore, whose lost history may have revealed the current chain.
"""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress

from roundledger.concurrency import get_monotonic_ms, run_concurrently
from roundledger.ledger.audits.renewals import build_renewal, is_chain_exhausted
from roundledger.protocol.api.reads import Blocker
from roundledger.protocol.beacon import BeaconChain
from roundledger.protocol.digests import hash_values
from roundledger.protocol.draws import DrawAudits
from roundledger.protocol.encoding import decode
from roundledger.protocol.entries import Command, Entry, RenewBeacon
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.replies import RequestError
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.leader.revisions import RETRY_DELAY_MS, has_same_release
from roundledger.server.replica.state.applier import Applier
from roundledger.server.replica.state.state_checks import StateChecker

# The first renewal waits this long for a replica that has never reported its release.
RELEASE_TIMEOUT_MS = 5_000


class BeaconRenewer:
    def __init__(
        self,
        cluster: Cluster,
        applier: Applier,
        checker: StateChecker,
        beacons: Sequence[BeaconChain],
        wake_leader: Callable[[], None],
    ) -> None:
        # Why the latest draws were withheld without a renewal.
        self.blocker: Blocker | None = None
        self._cluster = cluster
        self._applier = applier
        self._checker = checker
        self._beacons = beacons
        self._wake_leader = wake_leader
        # By peer name: whether it last reported this release. Earlier ones decode no renewal.
        self._release_matches: dict[str, bool] = {}

    def filter_commands(self, commands: Sequence[Command]) -> Sequence[Command]:
        """Replace the draws in `commands` by a renewal, if one is due. The planner repeats them."""
        state, log = self._applier.state, self._cluster.log
        audits, others = state.audits, [i for i in commands if not isinstance(i, DrawAudits)]
        if not (audits.derivation and is_chain_exhausted(state, audits.derivation)):
            if len(others) == len(commands):
                return commands
            self.blocker = None
            nonces = set(map(log.find_rejoin_nonce, (audits.renewal_index, log.applied_index)))
            if audits.derivation and len(nonces) == 1:
                return commands
        if not audits.renewal_index:
            matches = set(map(self._release_matches.get, self._cluster.list_unsuspended_peers()))
            if False in matches:
                return commands
            if None in matches:
                return others
        try:
            return [*others, self._build_renewal()]
        except ConfigurationError as error:
            self.blocker = Blocker("beacon", str(error))
            return others

    def verify_entry(self, payload: bytes) -> None:
        """Derive the renewal again, because no secret would ever extend a wrong commitment."""
        if decode(payload, Entry).command != self._build_renewal():
            raise VerificationError("the renewal of the beacon differs from its second derivation")

    async def run(self) -> None:
        """Track the peers' releases while this replica leads, until the ledger's first renewal."""
        audits, log = self._applier.state.audits, self._cluster.log
        while audits.draws_at_acceptance and not audits.renewal_index:
            await self._applier.changes.wait_until(log.is_ready_leader, None)
            deadline_ms = get_monotonic_ms() + RELEASE_TIMEOUT_MS
            while log.is_ready_leader() and not audits.renewal_index:
                names = self._cluster.list_unsuspended_peers()
                await run_concurrently(self._compare_release(name, deadline_ms) for name in names)
                self._wake_leader()
                await asyncio.sleep(RETRY_DELAY_MS / 1000)

    def _build_renewal(self) -> RenewBeacon:
        state, log = self._applier.state, self._cluster.log
        rejoin_nonce = log.find_rejoin_nonce(log.applied_index)
        nonce = hash_values("beacon-nonce", rejoin_nonce, state.audits.renewal_index)
        return build_renewal(state, self._beacons, nonce)

    async def _compare_release(self, name: str, deadline_ms: int) -> None:
        if capture := self._checker.latest:
            with suppress(RequestError):
                is_same = await has_same_release(self._cluster, name, capture.check)
                self._release_matches[name] = is_same
        if get_monotonic_ms() >= deadline_ms:
            self._release_matches.setdefault(name, True)
