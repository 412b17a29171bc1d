"""Withholds the draws of a version 2 run after each start of a replica, until a `RenewBeacon`.

No node can tell a restart from a restore, whose lost history may have revealed the current chain.
"""

from collections.abc import Sequence

from roundledger.ledger.audits.renewals import build_renewal, is_chain_exhausted
from roundledger.protocol.api.reads import Blocker
from roundledger.protocol.beacon import BeaconChain
from roundledger.protocol.digests import hash_values
from roundledger.protocol.draws import DrawAudits
from roundledger.protocol.encoding import decode
from roundledger.protocol.entries import Command, Entry, RenewBeacon
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.state.applier import Applier


class BeaconRenewer:
    def __init__(self, cluster: Cluster, applier: Applier, beacons: Sequence[BeaconChain]) -> None:
        # Why the latest draws were withheld without a renewal.
        self.blocker: Blocker | None = None
        self._cluster = cluster
        self._applier = applier
        self._beacons = beacons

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
        try:
            return [*others, self._build_renewal()]
        except ConfigurationError as error:
            self.blocker = Blocker("beacon", str(error))
            return others

    def verify_entry(self, payload: bytes) -> None:
        """Derive the renewal again, because no secret would ever extend a wrong commitment."""
        if decode(payload, Entry).command != self._build_renewal():
            raise VerificationError("the renewal of the beacon differs from its second derivation")

    def _build_renewal(self) -> RenewBeacon:
        state, log = self._applier.state, self._cluster.log
        rejoin_nonce = log.find_rejoin_nonce(log.applied_index)
        nonce = hash_values("beacon-nonce", rejoin_nonce, state.audits.renewal_index)
        return build_renewal(state, self._beacons, nonce)
