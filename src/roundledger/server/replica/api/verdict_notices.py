"""Answers the endpoints of `protocol.api.related_runs`."""

from collections.abc import Awaitable, Callable, Sequence

from roundledger.ledger.authentication import verify_command_signatures
from roundledger.ledger.certification import list_key_replacements, list_withdrawals
from roundledger.ledger.credit_losses import list_reported_losses
from roundledger.ledger.related_runs.ancestors import awaits_parent_status
from roundledger.ledger.related_runs.authority import (
    check_new_related_command,
    check_order_count,
    check_submitted_run,
)
from roundledger.ledger.related_runs.commands import NoEffectError
from roundledger.ledger.related_runs.verdicts import list_verdicts
from roundledger.ledger.revisions import needs_revision
from roundledger.ledger.state import RejectedCommandError
from roundledger.protocol.api import related_runs
from roundledger.protocol.api.common import Read, Reply
from roundledger.protocol.api.nodes import ProposeRequest
from roundledger.protocol.api.related_runs import VerdictsRead
from roundledger.protocol.certificates import Finalization
from roundledger.protocol.encoding import MEBIBYTE
from roundledger.protocol.entries import RecordClosing, RecordReport
from roundledger.protocol.related_runs import VerdictNotice, VerdictReport
from roundledger.protocol.replies import InvalidRequestError, UnavailableError
from roundledger.protocol.rpc import Service, define_replica_endpoint
from roundledger.protocol.signatures import SigningKey
from roundledger.server.replica.api.cosigning import Cosigner
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.peer_api import LEADER_PROPOSE, PEER_TIMEOUT_MS, CosignReply
from roundledger.server.replica.state.applier import Applier

# A conviction takes about 250 bytes of a report or a closing statement.
MAX_SUBMISSION_BYTES = 4 * MEBIBYTE

COSIGN_VERDICTS = define_replica_endpoint(
    "cosign_verdicts", VerdictsRead, CosignReply, "Sign a verdict notice."
)


class VerdictNoticeService:
    def __init__(
        self,
        keys: Sequence[SigningKey],
        cluster: Cluster,
        applier: Applier,
        derive_finalization: Callable[[int, int | None], Awaitable[Finalization]],
    ) -> None:
        self._run = cluster.context.run
        self._cosigner = Cosigner(keys, cluster, applier.state)
        self._cluster = cluster
        self._applier = applier
        self._state = applier.state
        self._derive_finalization = derive_finalization

    def bind_endpoints(self, service: Service) -> None:
        service.bind(related_runs.GET_VERDICTS, self.get_verdicts)
        service.bind(COSIGN_VERDICTS, self.cosign_verdicts)
        service.bind(related_runs.GET_CLOSINGS, self.get_closings)
        limit = MAX_SUBMISSION_BYTES
        service.bind(related_runs.SUBMIT_VERDICTS, self.submit_verdicts, max_request_bytes=limit)
        service.bind(related_runs.SUBMIT_CLOSING, self.submit_closing, max_request_bytes=limit)

    async def get_verdicts(self, request: VerdictsRead) -> related_runs.VerdictsReply:
        await self._applier.synchronize()
        notice, position = await self._derive_notice(request), self._state.position
        request = VerdictsRead(request.round_number, min_log_index=position.log_index)
        cosigned = await self._cosigner.collect_signatures(notice, COSIGN_VERDICTS, request)
        report = VerdictReport(manifest=self._run.signed_manifest, notice=cosigned)
        return related_runs.VerdictsReply(position, report)

    async def cosign_verdicts(self, request: VerdictsRead) -> CosignReply:
        return self._cosigner.sign_statement(
            await self._derive_notice(request, request.min_log_index)
        )

    async def get_closings(self, request: Read) -> related_runs.ClosingsReply:
        await self._applier.prepare_read(request)
        closings = tuple(self._state.related.closings.values())
        return related_runs.ClosingsReply(self._state.position, closings)

    async def submit_verdicts(self, request: related_runs.ReportRequest) -> Reply:
        return await self._submit_command(RecordReport(request.report))

    async def submit_closing(self, request: related_runs.ClosingRequest) -> Reply:
        return await self._submit_command(RecordClosing(request.closing))

    async def _submit_command(self, command: RecordReport | RecordClosing) -> Reply:
        await self._applier.synchronize()
        if needs_revision(self._state):
            raise UnavailableError("the leader has yet to log the latest revision")
        try:
            check_submitted_run(self._state, command)
            check_order_count(command)
            verify_command_signatures(self._run, self._state, command)
            check_new_related_command(self._state, command)
        except NoEffectError:
            return Reply(self._state.position)
        except RejectedCommandError as error:
            raise InvalidRequestError(str(error)) from error
        # A submitted report can have any age. The leader's own poll gets the current one.
        if isinstance(command, RecordReport) and awaits_parent_status(self._state, command.report):
            raise UnavailableError("the ledger has yet to log its parent's own report or closing")
        reply = await self._cluster.call_leader(LEADER_PROPOSE, ProposeRequest(command))
        await self._applier.wait_for_index(reply.position.log_index, PEER_TIMEOUT_MS)
        if reply.rejection:
            raise UnavailableError(f"the ledger changed during the request: {reply.rejection}")
        return Reply(self._state.position)

    async def _derive_notice(
        self, request: VerdictsRead, log_index: int | None = None
    ) -> VerdictNotice:
        await self._applier.prepare_read(request)
        state, number = self._state, request.round_number
        # No entry is applied between the end of this call and the other fields.
        finalization = await self._derive_finalization(number, log_index) if number else None
        return VerdictNotice(
            additions=state.nodes.voter_additions,
            advisories=tuple(state.advisories),
            credit_losses=list_reported_losses(state),
            earlier_run_ids=tuple(item.link.run_id for item in state.related.ancestors[1:]),
            finalization=finalization,
            is_retired=state.is_retired,
            key_replacements=list_key_replacements(state),
            removals=state.nodes.removals,
            verdicts=self._applier.memoize("verdicts", lambda: list_verdicts(state)),
            withdrawals=list_withdrawals(state),
        )
