"""Certificates, cosigned on demand, and the inclusion proofs that rest on them."""

import asyncio
from collections.abc import Sequence

from roundledger.ledger.certification import build_finalization
from roundledger.protocol.api import reads
from roundledger.protocol.certificates import Certificate, Cosignature, Finalization, InclusionProof
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import Run, compute_majority
from roundledger.protocol.replies import NotFoundError, RequestError, UnavailableError
from roundledger.protocol.signatures import Signed, SigningKey, verify_signature
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.peer_api import COSIGN_ROUND, CosignReply
from roundledger.server.replica.state.applier import Applier
from roundledger.server.replica.state.final_rounds import FinalRounds
from roundledger.server.replica.state.shared_cache import SharedCache

CACHED_CERTIFICATE_COUNT = 256


class CertificateService:
    def __init__(
        self,
        run: Run,
        keys: Sequence[SigningKey],
        cluster: Cluster,
        applier: Applier,
        final_rounds: FinalRounds,
    ) -> None:
        self._run = run
        self._keys = {key.public_key: key for key in keys}
        self._cluster = cluster
        self._applier = applier
        self._state = applier.state
        self._final_rounds = final_rounds
        self._certificates: SharedCache[Certificate] = SharedCache(CACHED_CERTIFICATE_COUNT)

    async def get_certificate(self, request: reads.CertificateRead) -> reads.CertificateReply:
        await self._applier.prepare_read(request)
        position, round_number = self._state.position, request.round_number
        certificate = await self._get_certificate(round_number or max(1, self._state.final_round))
        return reads.CertificateReply(position, certificate)

    async def get_inclusion_proof(self, request: reads.InclusionRead) -> reads.InclusionReply:
        await self._applier.prepare_read(request)
        position, round_number = self._state.position, request.round_number
        certificate = await self._get_certificate(round_number)
        loaded = await self._final_rounds.get_round(round_number)
        leaf_index = loaded.find_leaf_index(request.host_index)
        if leaf_index is None:
            message = f"round {round_number} has no slot of host {request.host_index}"
            raise NotFoundError(message, position=position)
        merkle_proof = loaded.tree.build_proof(leaf_index)
        proof = InclusionProof(certificate, loaded.headers[leaf_index], merkle_proof)
        return reads.InclusionReply(position, proof)

    async def cosign_round(self, request: reads.RoundRead) -> CosignReply:
        """The request carries no statement: a replica signs only what it derives itself."""
        await self._applier.prepare_read(request)
        self._check_final(request.round_number)
        finalization = await self._derive_finalization(request.round_number)
        node_name = self._cluster.node_name
        public_key = self._state.replica_keys[self._cluster.replica_names.index(node_name)]
        if public_key not in self._keys:
            raise UnavailableError(f"{node_name} lacks the secret half of key {public_key.hex()}")
        return CosignReply(self._keys[public_key].sign(self._run.run_id, finalization).signature)

    def _check_final(self, round_number: int) -> None:
        if round_number > self._state.final_round:
            raise NotFoundError(f"round {round_number} is not final")

    async def _derive_finalization(self, round_number: int) -> Finalization:
        loaded = await self._final_rounds.get_round(round_number)
        return build_finalization(
            self._state, loaded.final_round, loaded.tree.root, loaded.unaudited_counts
        )

    async def _get_certificate(self, round_number: int) -> Certificate:
        """Return the certificate that describes the state at the time of the call."""
        self._check_final(round_number)
        state = self._state
        log_index, key = state.log_index, (round_number, state.certificate_link.log_index)
        certificate = await self._certificates.get_value(
            key, lambda: self._build_certificate(round_number)
        )
        if certificate.finalization.as_of.log_index > log_index:
            raise UnavailableError(f"the certificate of round {round_number} has just changed")
        return certificate

    async def _build_certificate(self, round_number: int) -> Certificate:
        finalization = await self._derive_finalization(round_number)
        replica_count = len(self._cluster.replica_names)
        majority = compute_majority(replica_count)
        replies: asyncio.Queue[Cosignature | str] = asyncio.Queue()
        cosignatures: list[Cosignature] = []
        failures: list[str] = []
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(self._request_cosignature(index, finalization, replies))
                for index in range(replica_count)
            ]
            while len(cosignatures) < majority <= replica_count - len(failures):
                if isinstance(reply := await replies.get(), Cosignature):
                    cosignatures.append(reply)
                else:
                    failures.append(reply)
            for task in tasks:
                task.cancel()
        if len(cosignatures) < majority:
            raise UnavailableError(
                f"no majority signed round {round_number}: {'; '.join(failures)}"
            )
        cosignatures.sort(key=lambda cosignature: cosignature.replica_index)
        return Certificate(self._run.signed_manifest, finalization, tuple(cosignatures))

    async def _request_cosignature(
        self,
        replica_index: int,
        finalization: Finalization,
        replies: asyncio.Queue[Cosignature | str],
    ) -> None:
        node_name = self._cluster.replica_names[replica_index]
        public_key = self._state.replica_keys[replica_index]
        request = reads.RoundRead(
            round_number=finalization.round_number, min_log_index=finalization.as_of.log_index
        )
        try:
            reply = await self._cluster.call_replica(node_name, COSIGN_ROUND, request)
            verify_signature(self._run.run_id, Signed(finalization, reply.signature), public_key)
        except RequestError as error:
            replies.put_nowait(str(error))
        except VerificationError:
            replies.put_nowait(f"{node_name} signed a later state of the ledger")
        else:
            replies.put_nowait(Cosignature(replica_index, reply.signature))
