"""Compares replies with the owner's takedowns, withdrawals, probations and referee orders."""

import math
from collections import defaultdict

from roundledger.harness.checker.groups import check_published_groups
from roundledger.harness.checker.levels import check_slot_level, is_upper_slot
from roundledger.harness.checker.nodes import check_published_nodes
from roundledger.harness.checker.orders import RunTerms
from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import (
    Check,
    ViolationError,
    ViolationLog,
    require_equal,
    require_fields,
)
from roundledger.harness.loadtest.history import Call
from roundledger.protocol.added_data import get_chunk_indexes
from roundledger.protocol.amendments import list_added_specs
from roundledger.protocol.api import attestations, ownership, reads
from roundledger.protocol.api.levels import SlotLevelRead, SlotLevelReply
from roundledger.protocol.api.participation import Duties
from roundledger.protocol.api.stripes import UPLOAD_STRIPE, DatasetRead
from roundledger.protocol.certificates import Certificate
from roundledger.protocol.digests import Digest
from roundledger.protocol.takedowns import contains_chunk


class OrderEffectChecker:
    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        # By aggregator name and log index: the earliest end of a call that it answered there.
        self._answer_seconds: defaultdict[str, dict[int, float]] = defaultdict(dict)
        # By (aggregator name, root, leaf index): the latest start of a call that obtained it.
        self._chunk_seconds: dict[tuple[str, Digest, int], float] = {}

    def check_reply(self, call: Call, request: object, reply: object, log_index: int) -> None:
        timeline, state = self._timeline, self._timeline.states[log_index]
        terms = state.terms
        check_published_groups(terms.groups, reply)
        match reply:
            case Duties():
                require_fields(Check.OWNER_ORDER, reply, exclusions_digest=terms.hash_amendments())
            case SlotLevelReply() if isinstance(request, SlotLevelRead):
                check_slot_level(timeline, request, reply, log_index)
            case ownership.Takedowns():
                require_fields(
                    Check.OWNER_ORDER,
                    reply,
                    last_opened_round=state.last_opened_round,
                    exclusions=terms.exclusions,
                    training=terms.training,
                    removed=terms.removed_chunks,
                )
            case ownership.OrdersReply() if isinstance(request, ownership.OrdersRead):
                later = [
                    i for i in terms.applied_orders if i.sequence_number > request.after_number
                ]
                listed = [signed.body for signed in reply.orders]
                require_equal(Check.OWNER_ORDER, "orders", listed, later[: max(1, len(listed))])
            case reads.IncidentsReply():
                require_fields(Check.OWNER_ORDER, reply, withdrawals=terms.withdrawals)
            case reads.CertificateReply() | attestations.AttestationReply():
                _check_withdrawals(terms, reply.certificate)
            case reads.InclusionReply():
                _check_withdrawals(terms, reply.proof.certificate)
            case reads.ParticipantReply():
                count = timeline.count_probation(reply.participant_index, log_index)
                require_fields(Check.OWNER_ORDER, reply, probation_count=count)
            case reads.RunReply():
                check_published_nodes(terms.nodes, reply)
                listed_referees = {name: name in reply.node_urls for name in terms.referees}
                require_equal(Check.OWNER_ORDER, "node_urls", listed_referees, terms.referees)
        if call.endpoint_name == UPLOAD_STRIPE.name:
            times = self._answer_seconds[call.node_name]
            times[log_index] = min(call.end_seconds, times.get(log_index, math.inf))

    def observe_chunk(self, call: Call, request: DatasetRead) -> None:
        key = call.node_name, request.digest, request.chunk_index
        self._chunk_seconds[key] = max(call.start_seconds, self._chunk_seconds.get(key, -math.inf))

    def check_accepted_headers(self, log: ViolationLog) -> None:
        """The servers enforce this. The transition must accept the ledgers of release 0.2.0."""
        terms = self._timeline.states[-1].terms
        for accepted in self._timeline.contributions:
            slot = accepted.header.slot
            is_upper = is_upper_slot(self._timeline, slot.round_number, slot.host_index)
            if accepted.exclusions_digest != terms.hash_amendments(slot.round_number, is_upper):
                message = (
                    f"executor {accepted.header.executor_index} signed other amendments than its "
                    f"round has, and was accepted at log_index={accepted.accept_index}"
                )
                log.add_violation(Check.OWNER_ORDER, message)

    def check_served_chunks(self, log: ViolationLog) -> None:
        """A chunk has no log index, so the same node's answers to uploads tell what it knew."""
        states = self._timeline.states
        added = enumerate(list_added_specs(states[-1].terms.training), 1)
        starts = {spec.root: get_chunk_indexes(index, spec).start for index, spec in added}
        for (name, root, leaf_index), start_seconds in self._chunk_seconds.items():
            index = starts.get(root, 0) + leaf_index
            if contains_chunk(states[-1].terms.removed_chunks.ranges, index) and any(
                contains_chunk(states[log_index].terms.removed_chunks.ranges, index)
                for log_index, end_seconds in self._answer_seconds[name].items()
                if end_seconds < start_seconds
            ):
                message = f"{name} served chunk_index={index} after it had applied its removal"
                log.add_violation(Check.OWNER_ORDER, message)


def _check_withdrawals(terms: RunTerms, certificate: Certificate) -> None:
    finalization = certificate.finalization
    expected = [
        item for item in terms.withdrawals if item.includes_round(finalization.round_number)
    ]
    if finalization.withdrawals != expected:
        message = (
            f"the certificate of round {finalization.round_number} has "
            f"{len(finalization.withdrawals)} withdrawals, expected {len(expected)}"
        )
        raise ViolationError(Check.OWNER_ORDER, message)
