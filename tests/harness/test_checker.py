"""A recorded history is clean, and each check fires when that history is doctored."""

from operator import attrgetter
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from roundledger.harness.checker import Check, check_history
from roundledger.harness.faulty_program import corrupt_operation
from roundledger.harness.loadtest import history as files
from roundledger.protocol import entries, orders
from roundledger.protocol.api.participation import AuditTask, DisputeTask, OrderRequest
from roundledger.protocol.api.reads import IncidentsReply
from roundledger.protocol.api.stripes import ContributionStatus
from roundledger.protocol.audits import AuditReason, SlotResult
from roundledger.protocol.contributions import Slot
from roundledger.protocol.draws import DrawAudits, DrawKind
from roundledger.protocol.encoding import encode
from roundledger.protocol.history import Advisory, Conviction, Offence
from roundledger.protocol.manifest import MILLION, AuditPolicy, Coverage
from roundledger.protocol.replies import ErrorReply
from roundledger.protocol.signatures import Signed
from roundledger.training.registry import load_program
from tests.harness.doctored_history import (
    DoctoredHistory,
    insert_order,
    replace_path,
    require_violations,
)
from tests.harness.simulated_history import (
    AUDITOR_INDEX,
    VERSION_1_POLICY,
    VERSION_2_POLICY,
    record_history,
)
from tests.support.runs import derive_key

WRONG_DIGEST = bytes(32)


def is_accepted(reply):
    return reply.status not in (ContributionStatus.STORED, ContributionStatus.SUPERSEDED)


def stop_ledger_time(history):
    for offset, entry in history.list_entries(object):
        history.entries[offset] = encode(replace(entry, time_ms=0))


def finalize_under_challenge(history):
    header = history.find_first_header()
    (_, dispute), *_ = history.list_entries(entries.OpenDispute)
    (_, verdict), *_ = history.list_entries(entries.RecordVerdict)
    (finalize_offset, _) = history.list_entries(entries.Finalize)[-1]
    offset = max(i for i, _ in history.list_entries(entries.AssignAudits) if i < finalize_offset)
    dispute = replace_path(dispute, "command.final_slot", entries.FinalSlot((), ()))
    history.entries[offset] = encode(replace_path(dispute, "command.challenge.body.header", header))
    history.entries.append(encode(replace_path(verdict, "command.verdict.header", header)))


def erase_recomputed_slots(history):
    (verdict_offset, _), *_ = history.list_entries(entries.RecordVerdict)
    for offset, _ in history.list_entries(entries.Accept):
        if offset > verdict_offset:
            history.entries[offset] = b""


def answer_two_headers(history, refusal_code=None):
    call = history.find_call("upload_stripe")
    position = history.find_call("enroll").decode_reply().position
    reply = replace(call.decode_reply(), position=position, status=ContributionStatus.STORED)
    request = replace(call.decode_request(), min_log_index=0)
    request = replace_path(request, "header.body.slot.base_digest", WRONG_DIGEST)
    for version in (request, replace_path(request, "header.body.update_digest", WRONG_DIGEST)):
        history.calls.append(replace(call, request=encode(version), reply=encode(reply)))
    if refusal_code:
        error = ErrorReply(refusal_code, "doctored", position)
        history.calls[-1] = replace(history.calls[-1], reply=None, error=error)


def remove_auditor_roles(history):
    path = "command.enrollment.invite.body.is_auditor"
    for offset, entry in history.list_entries(entries.Enroll):
        history.entries[offset] = encode(replace_path(entry, path, False))


def claim_reexecution_at_acceptance(history):
    call = history.find_call("list_round_slots")
    reply = replace_path(call.decode_reply(), "slots.0.is_reexecuted", True)
    accept_index = max(slot.accept_index for slot in reply.slots)
    reply = replace_path(reply, "position.log_index", accept_index)
    request = replace(call.decode_request(), min_log_index=0)
    history.calls.append(replace(call, request=encode(request), reply=encode(reply)))


def disprove_winning_challenger(history):
    (_, verdict), *_ = history.list_entries(entries.RecordVerdict)
    (offset, _), *_ = history.list_entries(entries.ConfirmChallenge)
    result = SlotResult(WRONG_DIGEST, WRONG_DIGEST)
    history.entries[offset] = encode(replace_path(verdict, "command.verdict.reexecution", result))


def assign_own_work(history):
    call = history.find_call("poll_duties", lambda reply: reply.audits)
    path = "audits.0.header.body.executor_index"
    history.add_reply("poll_duties", path, call.participant_index, lambda reply: reply.audits)


def leave_repeat_pending(history):
    """Assign an auditor a required audit of a round that is already final."""
    header = history.find_first_header()
    task = AuditTask(history.list_headers().index(header), AuditReason.REPEAT, header, ())
    history.calls.sort(key=lambda call: call.participant_index == AUDITOR_INDEX)
    history.add_reply("poll_duties", "audits", (task,))


def leave_dispute_open(history):
    def is_in_second_round(reply):
        return reply.assignment and reply.assignment.round_number == 2

    task = DisputeTask(history.find_first_header(), ())
    history.add_reply("poll_duties", "disputes", (task,), is_in_second_round)


def report_convictions(history, *participant_indexes):
    call = history.find_call("get_status", lambda reply: reply.conviction_count)
    slot = history.summary.fake_headers[0].slot
    convictions = [Conviction(i, 1, Offence.FALSE_HEADER, slot, None) for i in participant_indexes]
    reply = IncidentsReply(call.decode_reply().position, tuple(convictions), (), ())
    history.calls.append(replace(call, endpoint_name="get_incidents", reply=encode(reply)))


def declare_cheater_honest(history):
    history.summary = replace_path(history.summary, "participants.4.is_honest", True)


def revoke_host_during_run(history):
    (offset, _), *_ = history.list_entries(entries.AssignAudits)
    insert_order(history, orders.Revoke((0,)), offset=offset)


def acknowledge_lost_order(history):
    request = encode(OrderRequest(Signed(orders.Order(1, orders.Pause()), bytes(64))))
    call = history.find_call("enroll")
    history.calls.append(replace(call, endpoint_name="submit_order", request=request))


def pause_without_reason(history):
    insert_order(history, orders.Pause())
    history.add_reply("get_status", "waiting_for", None, lambda reply: not reply.host_count)


def declare_aggregator_dead(history):
    fault = files.FaultRecord("kill", ("aggregator-0",), 0, None)
    history.summary = replace(history.summary, faults=(fault,))


def answer_from_old_disk(history):
    seconds = history.calls[-1].end_seconds
    fault = files.FaultRecord("restore", ("replica-0",), seconds, seconds)
    history.summary = replace(history.summary, faults=(fault,))
    history.add_call("enroll", "start_seconds", seconds + 1)


def cosign_false_claim(history, name, value):
    certificate = history.find_call("get_certificate").decode_reply().certificate
    run_id = history.find_call("get_status").decode_reply().run_id
    signed = derive_key("replica", 0).sign(
        run_id, replace(certificate.finalization, **{name: value})
    )
    certificate = replace_path(certificate, "cosignatures.0.signature", signed.signature)
    history.add_reply(
        "get_certificate", "certificate", replace(certificate, finalization=signed.body)
    )


def repeat_first_status_later(history):
    call = history.find_call("get_status", lambda reply: not reply.host_count)
    history.calls.append(replace(call, start_seconds=history.calls[-1].end_seconds + 1))


def deny_object(history, endpoint_name):
    position = history.find_call("get_certificate").decode_reply().position
    error = ErrorReply("not_found", "doctored", position)
    history.calls.append(replace(history.find_call(endpoint_name), reply=None, error=error))


def attach_deltas_of_other_weights(history):
    call = history.find_call("poll_duties", lambda reply: reply.deltas)
    request = replace(call.decode_request(), held_weights_digest=WRONG_DIGEST)
    history.calls.append(replace(call, request=encode(request)))


def replace_task_weights(history, name):
    history.add_reply("poll_duties", f"{name}.0.stripe_weights.0", WRONG_DIGEST, attrgetter(name))


def replace_remaining_time(history, remaining_ms):
    path = "assignment.remaining_ms"
    history.add_reply("poll_duties", path, remaining_ms, attrgetter("assignment"))


def substitute_in_new_round(history):
    opening_offset, _ = history.list_entries(entries.OpenRound)[-1]
    offset, accept = history.list_entries(entries.Accept)[-1]
    appointment = entries.Appointment(accept.command.headers[0].body.slot.host_index, AUDITOR_INDEX)
    command = entries.AppointSubstitutes(opening_offset + 1, (appointment,))
    history.entries[offset] = encode(replace(accept, command=command))
    accept = replace_path(accept, "command.headers.0.body.executor_index", AUDITOR_INDEX)
    history.entries[offset + 1] = encode(accept)


def declare_passed_headers_fake(history):
    commands = (entry.command for _, entry in history.list_entries(entries.Accept))
    headers = tuple(signed.body for command in commands for signed in command.headers)
    history.summary = replace(history.summary, fake_headers=headers)


def send_unanswered_second_header(history):
    history.add_request("upload_stripe", "header.body.update_digest", WRONG_DIGEST)
    history.calls[-1] = replace(history.calls[-1], reply=None)


def delete_exported_updates(history):
    min(history.directory.glob("export/updates/*")).unlink()


add_call, add_reply = DoctoredHistory.add_call, DoctoredHistory.add_reply
add_request, add_error = DoctoredHistory.add_request, DoctoredHistory.add_error
erase_entries = DoctoredHistory.erase_entries

FALSE_CLAIMS = {
    "reexecuted_count": 0,
    "lineage_contribution_count": 999,
    "lineage_reexecuted_count": 999,
    "unaudited_convicted_count": 999,
    "advisories": (Advisory(1, Slot(1, WRONG_DIGEST, 0), 0),),
}
FALSE_CONVICTION = Conviction(0, 1, Offence.FALSE_HEADER, Slot(1, WRONG_DIGEST, 0), None)
REPEAT_EVERY_PASS = orders.AmendAuditPolicy(AuditPolicy(repeat_ppm=MILLION))
COVER_BLOCKS = orders.AmendAuditPolicy(AuditPolicy(coverage=Coverage.BLOCK))

# For each check: a phrase of the expected violation, the function that doctors, and its arguments.
CASES = {
    Check.DURABLE_LEDGER: [
        ("ledger ends", add_reply, "get_status", "position.log_index", 10**6),
        ("entries is", add_reply, "read_entries", "entries", (b"lost",)),
    ],
    Check.DURABLE_ACKNOWLEDGEMENT: [
        ("expected stored", erase_entries, entries.Accept),
        ("enrolled key", add_request, "enroll", "enrollment.public_key", WRONG_DIGEST),
        ("challenge is not logged", erase_entries, entries.OpenDispute),
        ("order is not in force", acknowledge_lost_order),
        ("for host 0 in round", revoke_host_during_run),
    ],
    Check.CATCH_UP: [
        ("replica-0 answered", answer_from_old_disk),
        ("at a higher index", repeat_first_status_later),
    ],
    Check.CONTRIBUTION_SET: [
        (
            "count is 9",
            add_reply,
            "list_rounds",
            "rounds.0.contribution_count",
            9,
            lambda reply: reply.rounds,
        ),
        ("cannot fill", add_reply, "poll_duties", "open_slots", (99,)),
        ("total_count is 9", add_reply, "list_round_slots", "total_count", 9),
        ("executor_index is 9", add_reply, "list_round_slots", "slots.0.executor_index", 9),
        ("number of slots is 0", add_reply, "list_host_slots", "slots", ()),
        ("never contributed", substitute_in_new_round),
    ],
    Check.IDEMPOTENT_RETRY: [
        ("as stored", add_reply, "upload_stripe", "status", "stored", is_accepted),
        ("round_closed", add_error, "upload_stripe", "round_closed", is_accepted),
    ],
    Check.FINAL_ROUND: [
        (
            "is_run_complete is False",
            add_reply,
            "poll_duties",
            "is_run_complete",
            False,
            attrgetter("is_run_complete"),
        ),
        ("final_round is 1", add_reply, "poll_duties", "final_round", 1),
        ("digest is 00", add_reply, "get_status", "final_checkpoint_digest", WRONG_DIGEST),
    ],
    Check.CERTIFICATE: [
        ("0 cosignatures", add_reply, "get_certificate", "certificate.cosignatures", ()),
        ("chain_digest", erase_entries, entries.AssignAudits),
        ("Merkle proof", add_reply, "get_inclusion_proof", "proof.header.body.executor_index", 9),
        *(
            (f": {name} is", cosign_false_claim, name, value)
            for name, value in FALSE_CLAIMS.items()
        ),
    ],
    Check.REPLAY: [
        ("00000001-0000.bin", delete_exported_updates),
        ("replay gives", erase_entries, entries.Finalize),
    ],
    Check.OFFENDER_CONVICTED: [
        ("convicted nobody", leave_dispute_open),
        ("two versions", answer_two_headers),
        ("two versions", answer_two_headers, "stale_base"),
        ("is_convicted is False", disprove_winning_challenger),
        ("convictions is []", report_convictions),
    ],
    Check.HONEST_WORK_KEPT: [
        ("own slot", add_reply, "poll_duties", "open_slots", (), attrgetter("open_slots")),
        ("it lacks", erase_recomputed_slots),
        ("count is 99", add_reply, "poll_duties", "credited_round_count", 99),
        ("count is 99", add_reply, "get_participant", "credited_round_count", 99),
    ],
    Check.EPOCH: [("epoch is 9", add_reply, "get_status", "position.epoch", 9)],
    Check.SINGLE_STATE: [
        ("digest is 00", add_reply, "get_status", "head_checkpoint_digest", WRONG_DIGEST),
        (
            "deltas",
            add_reply,
            "poll_duties",
            "assignment.stripe_deltas",
            (),
            lambda reply: reply.assignment,
        ),
        ("parent_digest is", attach_deltas_of_other_weights),
        ("a task's weights", replace_task_weights, "audits"),
        ("a task's weights", replace_task_weights, "disputes"),
        (
            "no accepted",
            add_reply,
            "poll_duties",
            "audits.0.contribution_id",
            999,
            attrgetter("audits"),
        ),
        ("host_count is 9", add_reply, "get_status", "host_count", 9),
        ("time_ms is 0", add_reply, "get_status", "time_ms", 0),
        ("is_auditor is True", add_reply, "get_participant", "is_auditor", True),
        ("9 has not enrolled", add_reply, "get_participant", "participant_index", 9),
        ("conviction's log_index", add_reply, "get_participant", "conviction", FALSE_CONVICTION),
        ("last_round is 0", add_reply, "list_host_slots", "last_round", 0),
        ("advisory_count is 1", add_reply, "get_status", "advisory_count", 1),
        ("lists 0", add_reply, "list_rounds", "rounds", (), lambda reply: reply.rounds),
    ],
    Check.PINNED_EPOCH: [
        ("expected 0", add_request, "get_status", "epoch", 0),
        ("epoch=None", add_error, "get_status", "epoch_superseded"),
    ],
    Check.MIN_LOG_INDEX: [
        ("1000000", add_request, "get_status", "min_log_index", 10**6),
        ("after it had seen", add_request, "get_status", "min_log_index", 0),
        ("precedes the assignment", add_request, "upload_stripe", "min_log_index", 0),
    ],
    Check.IMMUTABLE_OBJECT: [
        ("digest is 00", add_call, "get_delta", "bulk.digest", WRONG_DIGEST),
        ("attached deltas", add_reply, "poll_duties", "deltas", (WRONG_DIGEST,)),
        ("no commit", add_request, "get_updates", "digest", WRONG_DIGEST),
        ("these 1 bytes", add_reply, "get_updates", "total_bytes", 1),
        ("the range's", add_call, "get_updates", "bulk.digest", WRONG_DIGEST),
    ],
    Check.HISTORY_BOUND: [("round 6 opened", erase_entries, entries.Finalize)],
    Check.BACKLOG_BOUND: [("unfinished", erase_entries, entries.Finalize, entries.RecordPasses)],
    Check.CHALLENGE_WINDOW: [
        ("only 0 ms", stop_ledger_time),
        ("is challenged", finalize_under_challenge),
    ],
    Check.REQUIRED_AUDITS: [
        ("sample is not drawn", erase_entries, entries.RevealBeacon),
        ("screens are not logged", erase_entries, entries.RecordScreens),
        ("its sample needs", erase_entries, entries.RecordPasses),
        ("screened hosts", erase_entries, entries.RecordPasses),
        ("no pass covers", erase_entries, entries.RecordPasses),
        ("passed a fake", declare_passed_headers_fake),
        ("reexecuted_count=9", add_reply, "get_round", "summary.reexecuted_count", 9),
        ("called re-executed", add_reply, "get_round", "reexecuted_hosts", (9,)),
        ("called re-executed", claim_reexecution_at_acceptance),
        ("checked challenger", erase_entries, entries.ConfirmChallenge),
        ("the repeat audit", leave_repeat_pending),
    ],
    Check.BEACON_DRAWS: [
        ("selected slot", erase_entries, entries.RecordPasses),
        ("is not drawn", erase_entries, entries.RevealBeacon),
        ("no second auditor", insert_order, REPEAT_EVERY_PASS),
        ("covers the block", insert_order, COVER_BLOCKS, entries.RecordPasses),
        (
            "did not draw",
            add_reply,
            "poll_duties",
            "audits.0.reason",
            AuditReason.SAMPLE,
            lambda reply: reply.audits and reply.audits[0].reason == AuditReason.SCREEN,
        ),
    ],
    Check.LEDGER_TIME: [("gained", declare_aggregator_dead)],
    Check.ROUND_DEADLINE: [
        ("remaining_ms is 501", replace_remaining_time, 501),
        ("remaining_ms is None", replace_remaining_time, None),
        ("its deadline is in", stop_ledger_time),
        ("only 0 contributions", erase_entries, entries.Accept),
    ],
    Check.OWNER_ORDER: [
        ("round 1 opened", insert_order, orders.Pause()),
        ("round 1 opened", insert_order, orders.EndRun()),
        ("is_revoked is True", add_reply, "poll_duties", "is_revoked", True),
        ("is_revoked is True", add_reply, "get_participant", "is_revoked", True),
        ("last_order_number is 1", add_reply, "get_status", "last_order_number", 1),
    ],
    Check.INDEPENDENT_AUDITOR: [
        ("its own work", assign_own_work),
        ("no auditor", remove_auditor_roles),
    ],
    Check.HONEST_NOT_CONVICTED: [
        ("participant 4", declare_cheater_honest),
        ("sent two versions", send_unanswered_second_header),
    ],
    Check.CONVICTION_EVIDENCE: [("participant 2", report_convictions, 2)],
    Check.ERROR_MEANING: [
        ("honest request", add_error, "get_status", "invalid"),
        *(
            ("which exists", add_error, name, "not_found")
            for name in ("get_inclusion_proof", "get_participant")
        ),
        # After the rollback, a second auditor challenges the abandoned header.
        (
            "which exists",
            add_error,
            "submit_challenge",
            "not_found",
            lambda r: not r.position.epoch,
        ),
        *(("of committed round", deny_object, name) for name in ("get_weights", "get_updates")),
        ("undocumented", add_error, "get_status", "internal"),
    ],
    Check.PROGRESS: [
        ("only 0 of 7", erase_entries, entries.Finalize),
        ("does not say why", pause_without_reason),
        (
            "names no reason",
            add_reply,
            "get_status",
            "finality_waiting_for",
            None,
            lambda reply: reply.open_round == 1,
        ),
    ],
}


def edit_draws(history, name, edit_items):
    for offset, entry in history.list_entries(DrawAudits):
        items = tuple(edit_items(getattr(entry.command, name)))
        history.entries[offset] = encode(replace_path(entry, f"command.{name}", items))


def set_draw_kinds(history, kind):
    edit_draws(history, "draws", lambda draws: (replace(draw, kind=kind) for draw in draws))


def share_one_operator(history):
    path = "command.enrollment.invite.body.invite_key"
    for offset, entry in history.list_entries(entries.Enroll):
        history.entries[offset] = encode(replace_path(entry, path, WRONG_DIGEST))


def erase_reexecutions(history):
    for offset, entry in history.list_entries(entries.RecordVerdict):
        history.entries[offset] = encode(replace_path(entry, "command.verdict.reexecution", None))


def reveal_secrets_at_the_start(history):
    (_, reveal), *_ = history.list_entries(entries.RevealBeacon)
    history.entries[:2] = [encode(replace(reveal, time_ms=0))] * 2


VERSION_2_CASES = {
    Check.CLEAN_LINEAGE: [
        ("no referee checked", erase_reexecutions),
        ("rests on the removed fake", declare_passed_headers_fake),
    ],
    Check.BEACON_DRAWS: [
        ("is not revealed", erase_entries, entries.RevealBeacon),
        ("not the oldest", reveal_secrets_at_the_start),
        ("is not drawn", edit_draws, "repeats", lambda repeats: ()),
        ("no second auditor", set_draw_kinds, DrawKind.REPLACEMENT),
    ],
    Check.INDEPENDENT_AUDITOR: [
        ("was not drawn", set_draw_kinds, DrawKind.DUPLICATE),
        ("same operator", share_one_operator),
    ],
    Check.REQUIRED_AUDITS: [("sampled hosts", erase_entries, entries.RecordPasses)],
}


def test_checks_of_version_2_fire_on_doctored_histories(tmp_path):
    record_history(source := tmp_path / "source", VERSION_2_POLICY)
    assert check_history(source) == []
    for check, cases in VERSION_2_CASES.items():
        require_violations(source, tmp_path / check.name, check, cases)


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    directory = tmp_path_factory.mktemp("history")
    record_history(directory, VERSION_1_POLICY)
    return directory


def test_recorded_history_is_clean(source):
    assert check_history(source) == []


@pytest.mark.parametrize(
    "check", [check for check in Check if check is not Check.CLEAN_LINEAGE], ids=attrgetter("name")
)
def test_check_fires_on_each_doctored_history(source, tmp_path, check):
    require_violations(source, tmp_path, check, CASES[check])


def test_lineage_check_fires_if_all_hosts_computed_wrongly(source):
    """The export is signed, so the oracle changes instead."""
    program = load_program(files.read_summary(source).manifest.body.recipe)
    faulty_program = corrupt_operation(program, 0, 0)
    with patch("roundledger.training.sequential.load_program", return_value=faulty_program):
        assert [item.check for item in check_history(source)] == [Check.CLEAN_LINEAGE]


def test_export_of_a_large_history_is_checked_in_another_process(source, tmp_path, monkeypatch):
    monkeypatch.setattr("roundledger.harness.checker.history_check.MIN_PARALLEL_LEDGER_BYTES", 0)
    require_violations(source, tmp_path, Check.REPLAY, CASES[Check.REPLAY][1:])
