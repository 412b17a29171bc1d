"""Assembles a replica from its parts."""

import asyncio
from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from roundledger.planning.audits.base import compute_batch_interval_ms
from roundledger.planning.intervals import compute_batching_ms, scale_timeout_ms
from roundledger.protocol.api import browsing, nodes, participation, reads
from roundledger.protocol.api.common import Empty, Read, Reply
from roundledger.protocol.api.invites import GET_INVITE
from roundledger.protocol.beacon import BeaconChain
from roundledger.protocol.digests import hash_bytes
from roundledger.protocol.draws import RequestRechecks
from roundledger.protocol.entries import RecordPasses
from roundledger.protocol.replies import InvalidRequestError, UnavailableError
from roundledger.protocol.rpc import NodeRole, Service, caller_node_name
from roundledger.protocol.signatures import SigningKey
from roundledger.server.ledger_identity.anchored_groups import derive_anchored_groups
from roundledger.server.ledger_identity.guard import REPORT_INTERVAL_MS
from roundledger.server.ledger_identity.lost_replicas import LostReplicaService
from roundledger.server.ledger_identity.markers import read_origin_marker
from roundledger.server.ledger_identity.recovery import recover_from_forks
from roundledger.server.ledger_identity.witnesses import WitnessService
from roundledger.server.node import NodeContext
from roundledger.server.referee_orders import list_referee_names
from roundledger.server.replica import peer_api
from roundledger.server.replica.admission.endpoints import bind_admission_endpoints
from roundledger.server.replica.api.attached_deltas import AttachedDeltas
from roundledger.server.replica.api.browsing import BrowsingService
from roundledger.server.replica.api.certificates import CertificateService
from roundledger.server.replica.api.duties import DutyService
from roundledger.server.replica.api.feed import FeedService
from roundledger.server.replica.api.ledger_notices import LedgerNoticeService
from roundledger.server.replica.api.levels import LevelService
from roundledger.server.replica.api.pass_batches import PassMerger, Stage
from roundledger.server.replica.api.passes import PassService
from roundledger.server.replica.api.permissions import PROPOSER_ROLES, check_reporter
from roundledger.server.replica.api.proposal_batches import ProposalBatches
from roundledger.server.replica.api.reads import ReadService
from roundledger.server.replica.api.status import StatusService
from roundledger.server.replica.api.verdict_notices import VerdictNoticeService
from roundledger.server.replica.api.writes import WriteService
from roundledger.server.replica.bootstrap import restart_on_peer_snapshot
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.gateway.backend import ReplicaBackend
from roundledger.server.replica.key_checks import watch_keys
from roundledger.server.replica.leader.check_schedule import request_state_checks
from roundledger.server.replica.leader.driver import Leader
from roundledger.server.replica.leader.entry_checks import SignatureCache
from roundledger.server.replica.leader.rechecks import RecheckRequester
from roundledger.server.replica.leader.related_runs import RelatedRunPoller
from roundledger.server.replica.liveness import LivenessReporter
from roundledger.server.replica.log.leadership_transfer import LeadershipTransfer
from roundledger.server.replica.log.replicated_log import ReplicatedLog
from roundledger.server.replica.settings import ReplicaSettings
from roundledger.server.replica.state.applier import Applier
from roundledger.server.replica.state.event_logger import EventLogger
from roundledger.server.replica.state.final_rounds import FinalRounds
from roundledger.server.replica.state.history import HistoryStore
from roundledger.server.replica.state.snapshots import load_snapshot
from roundledger.server.replica.state.state_checks import StateChecker
from roundledger.server.replica.state.voided_passes import VoidedPasses
from roundledger.server.replica.state.work_index import WorkIndex
from roundledger.server.replica.voter_changes import VoterChanges

# A removal of data takes about 3 bytes for each contribution that read it.
MAX_ORDER_REQUEST_BYTES = 1024 * 1024
FLEET_CHECK_INTERVAL_MS = 1_000


class Replica:
    """Of `keys` and `beacons`, it uses those that the ledger currently names."""

    def __init__(
        self,
        context: NodeContext,
        settings: ReplicaSettings,
        keys: Sequence[SigningKey],
        beacons: Sequence[BeaconChain],
    ) -> None:
        snapshot = load_snapshot(context.run, context.disk)
        self.state = snapshot.state
        self._has_snapshot = snapshot.known_link.log_index > 0
        self._context = context
        self._origin = read_origin_marker(context.node_disk, context.run.run_id)
        self._settings = settings
        self._keys = keys
        self._beacons = beacons
        self.service = Service(
            lambda: self.state.position, lambda: self.applier.get_applied_index()
        )
        run = context.run
        log_settings = settings.scale_log_settings(run.manifest)
        context.constants.add_values(log_settings=log_settings, signing_keys=keys, beacons=beacons)
        self.log = ReplicatedLog(
            context.node_index,
            len(context.run.manifest.replica_keys),
            context.disk,
            context.transport,
            self.service,
            context.random,
            log_settings,
            applied_index=self.state.log_index,
            known_commit_index=snapshot.known_link.log_index,
            origin=self._origin,
        )
        self._transfer = LeadershipTransfer(
            self.log,
            context.transport,
            self.service,
            lambda: max(len(self.state.active_hosts), run.manifest.policy.start_host_count),
            min_margin_ms=compute_batching_ms(self.state),
            get_period_ms=lambda: (
                0 if self.state.policy.seal_when_complete else self.state.policy.round_ms
            ),
            measure_work_ms=context.measure_work_ms,
            get_delayed_ms=lambda: self._leader.get_delayed_ms(),
        )
        signatures = SignatureCache(run, self.state)
        cluster = self._cluster = Cluster(context, self.log, self.service, self.state)
        checker = self._checker = StateChecker(snapshot, cluster, context.disk)
        history = self._history = HistoryStore(context, cluster, checker)
        applier = self.applier = Applier(
            snapshot, context.disk, cluster, history, checker, settings
        )
        self._voters = VoterChanges(cluster, applier, history, self._transfer)
        final_rounds = FinalRounds(run.run_id, self.log, history)
        index = self._work_index = WorkIndex(context.disk, applier, history)
        voided = self.voided_passes = VoidedPasses(applier, history, index)
        self._liveness = LivenessReporter(cluster, self.state)
        self._leader = Leader(
            cluster, applier, checker, signatures, settings, beacons, context.node_urls
        )
        deltas = AttachedDeltas(context)
        self._duties = DutyService(applier, self._liveness, deltas)
        self._merger = PassMerger(applier, partial(cluster.call_leader, peer_api.LEADER_PROPOSE))
        self._leader_merger = PassMerger(applier, self._propose_here)
        self._passes = PassService(applier, signatures, self._merger)
        self._batches = ProposalBatches(cluster, self.service)
        self._levels = LevelService(applier, signatures, self._batches)
        self._writes = WriteService(
            run, cluster, applier, signatures, final_rounds, voided, self._batches
        )
        self._rechecks = RecheckRequester(
            cluster, self.state, final_rounds, index, voided, self._writes.load_final_slot
        )
        self._reads = ReadService(context, applier, history, final_rounds, voided)
        self._status = StatusService(cluster, applier, self._liveness)
        self._certificates = CertificateService(run, keys, cluster, applier, final_rounds, voided)
        self._notices = LedgerNoticeService(keys, cluster, applier, history)
        self._verdicts = VerdictNoticeService(
            keys, cluster, applier, self._certificates.derive_finalization
        )
        self._witnesses = WitnessService(cluster, applier, self._notices.get_notice)
        self._browsing = BrowsingService(
            self.log, applier, history, self._liveness.presence, voided
        )
        self._feed = FeedService(cluster, applier, checker, self._liveness)
        self.gateway_backend = ReplicaBackend(
            *(self.service, cluster, applier, checker),
            *(self._liveness, self._feed, self._merger, deltas),
        )
        applier.entry_listeners.append(EventLogger(self.state, self.log.is_ready_leader).log_entry)
        self._bind_public_endpoints()
        self._bind_node_endpoints()
        cluster.forks.guard_endpoints(self.service)

    async def run(self) -> None:
        interval_entries = self._settings.snapshot_interval_entries
        if not self._has_snapshot:
            await restart_on_peer_snapshot(self._cluster, interval_entries, self._origin.origin)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(
                request_state_checks(self.log, self.applier, self._checker, interval_entries)
            )
            tasks.create_task(watch_keys(self._cluster, self.state, self._keys, self._beacons))
            tasks.create_task(recover_from_forks(self._cluster))
            tasks.create_task(derive_anchored_groups(self._cluster, self.state))
            for run_part in (
                self._cluster.run,
                self._cluster.forks.report_problems,
                self._record_origin,
                self._publish_state,
                self._follow_fleet_size,
                self._history.run,
                self._work_index.run,
                self.voided_passes.run,
                self.applier.run,
                self._liveness.run,
                self._leader.run,
                partial(self._duties.run, self.log.is_available, self._cluster.role_changes),
                self._feed.run,
                self._merger.run,
                self._leader_merger.run,
                self._batches.run,
                self.gateway_backend.run,
                self._rechecks.run,
                RelatedRunPoller(self._cluster, self.state).run,
                self._checker.run,
                self._transfer.run,
                self._voters.run,
                self.log.run,
            ):
                tasks.create_task(run_part())

    def is_ready(self) -> bool:
        # A rolling restart stops the next replica now, which may be the last that can verify this.
        return self._is_serving() and self._liveness.has_leader_answered

    def _is_serving(self) -> bool:
        return self.log.is_available() and not self._cluster.forks.describe_fork()

    def collect_metrics(self) -> dict[str, float]:
        status = self._status.build_status()
        training = status.training
        optional = {
            "roundledger_loss_nats": status.loss and status.loss.loss_micronats / 1e6,
            "roundledger_best_loss_nats": status.best_loss
            and status.best_loss.loss_micronats / 1e6,
            "roundledger_learning_rate": training and training.learning_rate,
            "roundledger_final_tokens_total": training and training.final_token_count,
            "roundledger_online_hosts": status.online_host_count,
            "roundledger_online_auditors": status.online_auditor_count,
        }
        pardon_count = sum(map(len, self.state.audits.pardons.values()))
        # Until it has rejoined, a replica cannot know what it lacks.
        min_uncopied_count = int(not self.log.has_rejoined)
        return {
            **{name: value for name, value in optional.items() if isinstance(value, int | float)},
            "roundledger_lapsed_auditors": len(self.state.audits.pool.lapsed),
            "roundledger_backlog_bound_rounds": self.state.policy.backlog_bound,
            "roundledger_history_bound_rounds": self.state.policy.history_bound,
            "roundledger_replica_is_serving": status.is_serving,
            "roundledger_replica_is_leader": self.log.is_leader,
            "roundledger_replica_term": self.log.term,
            "roundledger_replica_parked_polls": self._duties.count_parked_polls(),
            "roundledger_replica_history_repairs_total": self._history.repair_count,
            "roundledger_inactive_nodes": sum(node.state != "active" for node in status.nodes),
            "roundledger_replica_failed_checks_total": self._leader.failed_check_count,
            "roundledger_replica_confirmed_log_index": self._checker.confirmed_index,
            "roundledger_replica_uncopied_entries": max(
                self.log.uncopied_entry_count, min_uncopied_count
            ),
            "roundledger_replica_uncopied_rounds": max(
                self._history.uncopied_round_count, min_uncopied_count
            ),
            "roundledger_log_index": status.position.log_index,
            "roundledger_epoch": status.position.epoch,
            "roundledger_head_round": status.head_round,
            "roundledger_final_round": status.final_round,
            "roundledger_non_final_rounds": status.non_final_round_count,
            "roundledger_backlog_rounds": status.backlog_round_count,
            "roundledger_pending_audits": status.pending_audit_count,
            "roundledger_open_disputes": status.open_dispute_count,
            "roundledger_hosts": status.host_count,
            "roundledger_auditors": status.auditor_count,
            # A counter must not fall at a pardon: its readers would take that for a restart.
            "roundledger_convictions_total": len(self.state.convictions) + pardon_count,
            "roundledger_advisories_total": status.advisory_count,
            "roundledger_accepted_contributions_total": self.state.next_contribution_id,
        }

    async def _record_origin(self) -> None:
        if not (self._origin.origin and self._origin.is_tracked):
            await self._cluster.role_changes.wait_until(self.log.is_available, None)
            await self._cluster.forks.record_origin()

    async def _follow_fleet_size(self) -> None:
        """The manifest says only how many hosts a run starts with."""
        manifest, timeout_ms = self._context.run.manifest, self._settings.log.election_timeout_ms
        while True:
            await asyncio.sleep(FLEET_CHECK_INTERVAL_MS / 1000)
            self.log.expect_pauses(
                scale_timeout_ms(manifest, timeout_ms, len(self.state.active_hosts))
            )

    async def _publish_state(self) -> None:
        while True:
            await self.applier.changes.wait_for_change()
            # The end of a fork changes no state, and an idle ledger has no later entry.
            while not await self.applier.changes.wait_until(self._is_serving, REPORT_INTERVAL_MS):
                pass
            for listener in self._context.ledger_listeners:
                listener(self.state)

    async def _propose(self, request: nodes.ProposeRequest) -> nodes.ProposeReply:
        if isinstance(request.command, RecordPasses) and compute_batch_interval_ms(self.state):
            return await self._leader_merger.answer_proposal(request, Stage.FROM_REPLICA)
        return await self._propose_here(request)

    async def _propose_here(self, request: nodes.ProposeRequest) -> nodes.ProposeReply:
        # A follower proposes only to a ledger that contains its anchor.
        is_from_follower = type(request.command) in PROPOSER_ROLES.keys() - {RequestRechecks}
        if self.log.is_leader and not is_from_follower:
            await self._cluster.wait_until_serving()
            await self._cluster.forks.wait_until_verified()
        return await self._leader.propose(request)

    async def _report_liveness(self, report: peer_api.LivenessReport) -> peer_api.LeaderView:
        self._cluster.forks.merge_verification(report.verification)
        view = await self._leader.report_liveness(report)
        return replace(view, verification=self._cluster.forks.build_verification())

    async def _forward_proposal(self, request: nodes.ProposeRequest) -> nodes.ProposeReply:
        if names := NodeRole.REFEREE.select_names([caller_node_name.get()]):
            # This replica may have missed its removal, and the leader does not see the caller.
            await self.applier.synchronize()
            if names[0] not in list_referee_names(self.state, names):
                raise InvalidRequestError(f"the owner has removed {names[0]}")
        return await self._writes.forward_proposal(request)

    async def _submit_order(self, request: participation.OrderRequest) -> Reply:
        await self._voters.check_order(request.order)
        return await self._writes.submit_order(request)

    async def _observe_position(self, request: nodes.FollowRequest) -> Empty:
        self._cluster.forks.observe_poll(request)
        return Empty()

    async def _forward_report(self, report: nodes.AggregatorReport) -> nodes.ReportReply:
        check_reporter(report)
        return await self._cluster.call_leader(peer_api.LEADER_REPORT_STRIPES, report)

    async def _get_sketch_seed(self, read: Read) -> nodes.SketchSeedReply:
        """Derive it from the beacon's seed, which all replicas share and no host knows."""
        await self.applier.prepare_read(read)
        for beacon in self._beacons:
            if beacon.commitment == self.state.audits.beacon_commitment:
                seed = hash_bytes("sketch-seed", beacon.stored_values[-1])
                return nodes.SketchSeedReply(self.state.position, seed)
        raise UnavailableError(
            f"this replica lacks the beacon chain {self.state.audits.beacon_commitment.hex()}"
        )

    def _bind_public_endpoints(self) -> None:
        bind = self.service.bind
        bind(participation.POLL_DUTIES, self._duties.poll_duties)
        self._passes.bind_endpoints(self.service)
        self._levels.bind_endpoints(self.service)
        bind(participation.SUBMIT_CHALLENGE, self._writes.submit_challenge)
        bind(
            participation.SUBMIT_ORDER,
            self._submit_order,
            max_request_bytes=MAX_ORDER_REQUEST_BYTES,
        )
        bind(reads.GET_RUN, self._reads.get_run)
        bind(reads.GET_STATUS, self._status.get_status)
        bind(reads.LIST_ROUNDS, self._reads.list_rounds)
        bind(reads.GET_ROUND, self._reads.get_round)
        bind(reads.GET_PARTICIPANT, self._reads.get_participant)
        bind(GET_INVITE, self._reads.get_invite)
        bind(reads.GET_INCIDENTS, self._reads.get_incidents)
        bind(reads.READ_ENTRIES, self._feed.read_entries)
        self._certificates.bind_endpoints(self.service)
        self._notices.bind_endpoints(self.service)
        self._voters.bind_endpoints(self.service)
        self._witnesses.bind_endpoints(self.service)
        LostReplicaService(self._cluster).bind_endpoints(self.service)
        self._verdicts.bind_endpoints(self.service)
        bind_admission_endpoints(
            self.service, self._context, self.applier, self._writes, self._keys
        )
        bind(browsing.LIST_PARTICIPANTS, self._browsing.list_participants)
        bind(browsing.LIST_ROUND_SLOTS, self._browsing.list_round_slots)
        bind(browsing.LIST_HOST_SLOTS, self._browsing.list_host_slots)
        bind(browsing.LIST_DISPUTES, self._browsing.list_disputes)
        bind(browsing.GET_EVIDENCE, self._browsing.get_evidence)

    def _bind_node_endpoints(self) -> None:
        bind = self.service.bind
        bind(nodes.PROPOSE, self._forward_proposal)
        bind(nodes.REPORT_STRIPES, self._forward_report)
        bind(nodes.FOLLOW_LEDGER, self._feed.follow_ledger)
        bind(nodes.ANNOUNCE_POSITION, self._observe_position)
        bind(nodes.CHECK_ANCHOR, self._feed.check_anchor)
        bind(nodes.GET_SNAPSHOT, self._feed.get_snapshot)
        bind(nodes.GET_COMMIT_POSITION, self._feed.get_commit_position)
        bind(nodes.GET_SKETCH_SEED, self._get_sketch_seed)
        bind(nodes.FIND_VOIDED_WORK, self._browsing.find_voided_work)
        bind(peer_api.LEADER_PROPOSE, self._propose)
        bind(peer_api.LEADER_REPORT_STRIPES, self._leader.report_stripes)
        bind(peer_api.LEADER_REPORT_LIVENESS, self._report_liveness)
        bind(peer_api.CHECK_DRAWS, self._leader.draws.check_draws)
        bind(peer_api.GET_STORED_ROUND, self._history.get_stored_round)
        bind(peer_api.GET_STATE_CHECK, self._checker.get_check)
        bind(peer_api.COPY_SNAPSHOT, self._checker.copy_any_snapshot)
