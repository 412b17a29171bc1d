"""Challenges, verdicts and equivocation: who is convicted, and on what evidence."""

from collections.abc import Iterable, Iterator

from roundledger.ledger.amendments import check_header_level, select_header_training
from roundledger.ledger.audits import hooks as audit_hooks
from roundledger.ledger.audits.final_audits import (
    discard_settled_audits,
    has_final_audit,
    list_final_passers,
)
from roundledger.ledger.audits.pardons import (
    is_pardoned,
    is_punishable,
    is_replayable,
    is_round_pardoned,
    is_slot_pardoned,
    record_disproved_pass,
)
from roundledger.ledger.audits.presumed_passes import discard_presumed_passes, list_presumed_passers
from roundledger.ledger.audits.probation import exhaust_pending_probation, grant_probation
from roundledger.ledger.audits.rechecks import complete_recheck, has_recheck
from roundledger.ledger.audits.trials import complete_trial, find_final_trial, has_trial
from roundledger.ledger.credit_losses import withdraw_credit
from roundledger.ledger.games import continue_game
from roundledger.ledger.rollback import apply_convictions
from roundledger.ledger.state import (
    ChallengeLimitError,
    Contribution,
    Dispute,
    LedgerState,
    RejectedCommandError,
)
from roundledger.ledger.takedowns import has_removed_data
from roundledger.protocol.amendments import get_work_factor, hash_training
from roundledger.protocol.audits import Challenge, get_claimed_result
from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.entries import OpenDispute, RecordVerdict
from roundledger.protocol.evidence import EquivocationProof, FraudProof, Verdict
from roundledger.protocol.history import Advisory, Conviction, Finding, Offence
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.inheritance import Credit, CreditLoss
from roundledger.protocol.progress import get_local_steps


def list_header_records(state: LedgerState, header: Header) -> list[Contribution]:
    """Return the records of `header` in its non-final round, current, abandoned or struck."""
    round_ = state.rounds.get(header.slot.round_number)
    if round_ is None:
        return []
    return [item for item in round_.list_records(header.slot.host_index) if item.header == header]


def _list_records(state: LedgerState, header: Header) -> list[Contribution | Dispute]:
    return [*list_header_records(state, header), *state.list_disputes(header)]


def _list_passing_auditors(state: LedgerState, header: Header) -> tuple[ParticipantIndex, ...]:
    auditors = {index for item in state.list_disputes(header) for index in item.auditor_indexes}
    for contribution in list_header_records(state, header):
        auditors.update(audit_hooks.list_liable_auditors(state, contribution))
    auditors.update(list_presumed_passers(state, header), list_final_passers(state, header))
    return tuple(sorted(auditors))


def _list_unconfirmed_challenges(state: LedgerState, header: Header) -> tuple[Challenge, ...]:
    records = _list_records(state, header)
    return tuple(
        dict.fromkeys(item for record in records for item in record.unconfirmed_challenges)
    )


def list_challenges(state: LedgerState, header: Header) -> tuple[Challenge, ...]:
    """Return the challenges of `header` whose results nobody has checked in full."""
    open_challenges = (dispute.challenge.body for dispute in state.list_disputes(header))
    return (*_list_unconfirmed_challenges(state, header), *open_challenges)


def _set_unconfirmed_challenges(
    state: LedgerState, header: Header, challenges: tuple[Challenge, ...]
) -> None:
    for contribution in list_header_records(state, header):
        contribution.unconfirmed_challenges = challenges
        audit_hooks.record_dispute_change(state, contribution)


def _is_assigned(state: LedgerState, challenge: Challenge) -> bool:
    return any(
        audit_hooks.is_assigned(state, contribution, challenge.challenger_index)
        for contribution in list_header_records(state, challenge.header.body)
    )


def check_assigned_limit(state: LedgerState, challenge: Challenge) -> None:
    """Each challenge costs a referee one execution, so an auditor has one assigned challenge open.

    The transition of version 1 lacks this rule, so there the leader applies it.
    """
    index = challenge.challenger_index
    if _is_assigned(state, challenge) and any(
        dispute.is_assigned
        and dispute.challenge.body.challenger_index == index
        and dispute.header != challenge.header.body
        for dispute in state.disputes
    ):
        raise ChallengeLimitError(f"auditor {index} already has an assigned challenge open")


def has_varied(state: LedgerState, slot: Slot) -> bool:
    return any(variation.slot == slot for variation in state.variations)


def check_replayed_challenge(state: LedgerState, challenge: Challenge) -> None:
    """A logged challenge is public and has no nonce. This is no rule of the transition."""
    index, slot = challenge.challenger_index, challenge.header.body.slot
    if is_round_pardoned(state, index, slot.round_number):
        raise RejectedCommandError(
            f"round {slot.round_number} opened before the pardon of participant {index}, "
            "which may challenge only later rounds"
        )
    if has_varied(state, slot) and state.find_contribution(challenge.header.body) is None:
        raise RejectedCommandError("the referee has already found that the slot's result varies")


def check_challenge(state: LedgerState, command: OpenDispute) -> None:
    challenge = command.challenge.body
    challenger, header = challenge.challenger_index, challenge.header.body
    round_number = header.slot.round_number
    own_disputes = [
        dispute
        for dispute in state.disputes
        if dispute.challenge.body.challenger_index == challenger
    ]
    check_header_level(state, challenge.header)
    training = select_header_training(state, challenge.header)
    if command.challenge.exclusions_digest != hash_training(training):
        # An auditor that executed other steps, as an earlier release does, would be convicted.
        raise RejectedCommandError(
            f"the challenge does not name the training of round {round_number}"
        )
    if challenger not in state.active_auditors:
        raise RejectedCommandError(f"participant {challenger} is not an active auditor")
    if challenger == header.executor_index:
        raise RejectedCommandError(f"participant {challenger} cannot challenge its own header")
    if challenge.result == get_claimed_result(header):
        raise RejectedCommandError("the challenge has the same result as the header")
    if any(dispute.header == header for dispute in own_disputes):
        raise RejectedCommandError(f"auditor {challenger} already challenges this header")
    if (round_number <= state.final_round) != (command.final_slot is not None):
        raise RejectedCommandError(f"final_slot does not match the phase of round {round_number}")
    if has_removed_data(state, header.slot):
        raise RejectedCommandError("the owner has removed data that this slot read")
    if any(advisory.slot == header.slot for advisory in state.advisories):
        raise RejectedCommandError("an advisory already covers this slot")
    if state.rules.limits_assigned_challenges:
        check_assigned_limit(state, challenge)
    if _is_assigned(state, challenge):
        return
    if command.final_slot is None and state.find_contribution(header) is None:
        raise RejectedCommandError(f"round {round_number} does not hold the challenged header")
    if not all(dispute.is_assigned for dispute in own_disputes):
        raise ChallengeLimitError(f"auditor {challenger} already has an unassigned challenge open")


def open_dispute(state: LedgerState, command: OpenDispute) -> None:
    check_challenge(state, command)
    challenge, final_slot = command.challenge.body, command.final_slot
    header = challenge.header.body
    if final_slot:
        stripe_weights, auditors = final_slot.stripe_weights, final_slot.auditor_indexes
    else:
        stripe_weights = state.get_stripe_weights(header)
        auditors = _list_passing_auditors(state, header)
    state.disputes.append(
        Dispute(
            open_index=state.log_index,
            challenge=command.challenge,
            stripe_weights=stripe_weights,
            is_assigned=_is_assigned(state, challenge),
            is_final=final_slot is not None,
            auditor_indexes=auditors,
            unconfirmed_challenges=_list_unconfirmed_challenges(state, header),
            last_held_round=state.last_opened_round,
        )
    )
    for contribution in list_header_records(state, header):
        audit_hooks.record_dispute_change(state, contribution)


def is_confirmation(state: LedgerState, challenge: Challenge) -> bool:
    """Return whether `challenge` answers the audit of a won challenge with the same result."""
    results = {item.result for item in _list_unconfirmed_challenges(state, challenge.header.body)}
    return (
        results == {challenge.result}
        and challenge.challenger_index in state.active_auditors
        and _is_assigned(state, challenge)
    )


def confirm_challenge(state: LedgerState, challenge: Challenge) -> None:
    if not is_confirmation(state, challenge):
        raise RejectedCommandError(
            f"auditor {challenge.challenger_index} has no audit that this result confirms"
        )
    _set_unconfirmed_challenges(state, challenge.header.body, ())


def _is_header_false(verdict: Verdict) -> bool:
    return verdict.reexecution not in (None, get_claimed_result(verdict.header.body))


def _iterate_offences(
    state: LedgerState, command: RecordVerdict
) -> Iterator[tuple[ParticipantIndex, Offence, str | None]]:
    """Yield (participant index, offence, operation name) for everyone who signed a wrong result."""
    verdict, header = command.verdict, command.verdict.header.body
    for proof in verdict.fraud_proofs:
        yield proof.party_index, Offence.FALSE_OPERATION, proof.operation_name
    if _is_header_false(verdict):
        yield header.executor_index, Offence.FALSE_HEADER, None
        final_auditors = command.final_slot.auditor_indexes if command.final_slot else ()
        for auditor_index in (*_list_passing_auditors(state, header), *final_auditors):
            yield auditor_index, Offence.FALSE_PASS, None
    for challenge in list_challenges(state, header):
        if verdict.reexecution not in (None, challenge.result):
            yield challenge.challenger_index, Offence.FALSE_CHALLENGE, None


def list_convictions(state: LedgerState, command: RecordVerdict) -> list[Conviction]:
    convictions: dict[ParticipantIndex, Conviction] = {}
    slot = command.verdict.header.body.slot
    for index, offence, operation_name in _iterate_offences(state, command):
        if index not in state.participants:
            raise RejectedCommandError(f"participant {index} is not enrolled")
        is_convicted = index in state.convictions or index in convictions
        if not (is_convicted or is_pardoned(state, index, command.verdict.header.body)):
            convictions[index] = Conviction(index, state.log_index, offence, slot, operation_name)
    return list(convictions.values())


def needs_reexecution(state: LedgerState, header: Header, proofs: Iterable[FraudProof]) -> bool:
    """Return whether `proofs` leave a question that no second auditor can answer."""
    return (
        all(proof.party_index != header.executor_index for proof in proofs)
        or len({challenge.result for challenge in list_challenges(state, header)}) > 1
        or bool(_list_passing_auditors(state, header))
        # The round is final, or a rollback has dropped the record that a second audit needs.
        or not list_header_records(state, header)
        # Nothing would hold its round for the check of the winner.
        or any(
            item.finding is Finding.PRESUMED_FALSE for item in list_header_records(state, header)
        )
        # No conviction would end its audit.
        or is_pardoned(state, header.executor_index, header)
    )


def _is_about_final_slot(state: LedgerState, command: RecordVerdict) -> bool:
    disputes = state.list_disputes(command.verdict.header.body)
    return command.final_slot is not None or any(dispute.is_final for dispute in disputes)


def _list_false_passers(state: LedgerState, command: RecordVerdict) -> list[ParticipantIndex]:
    """Include the signers of voided passes, whom only revision 1 convicts."""
    if not _is_header_false(command.verdict):
        return []
    offences = _iterate_offences(state, command)
    indexes = [index for index, offence, _ in offences if offence is Offence.FALSE_PASS]
    header = command.verdict.header.body
    for contribution in list_header_records(state, header):
        indexes += contribution.audits.voided_indexes
    return indexes + [i for slot, i in state.audits.voided_final_passes if slot == header.slot]


def _needs_advisory(state: LedgerState, command: RecordVerdict) -> bool:
    header = command.verdict.header.body
    return (
        _is_about_final_slot(state, command)
        and _is_header_false(command.verdict)
        and all(advisory.slot != header.slot for advisory in state.advisories)
    )


def check_verdict(state: LedgerState, command: RecordVerdict) -> None:
    check_header_level(state, command.verdict.header)
    verdict, header = command.verdict, command.verdict.header.body
    disputes = state.list_disputes(header)
    is_presumed = bool(list_presumed_passers(state, header))
    is_tried = (trial := find_final_trial(state, header)) and not trial.is_accepted
    is_identified = disputes or command.final_slot or is_presumed or is_tried
    if header.slot.round_number <= state.final_round and not is_identified:
        raise RejectedCommandError("a verdict on a final round needs a dispute or a final_slot")
    if verdict.reexecution is None and needs_reexecution(state, header, verdict.fraud_proofs):
        raise RejectedCommandError("fraud_proofs do not settle the header without a re-execution")
    completes_audit = verdict.reexecution is not None and any(
        audit_hooks.has_pending_audit(state, contribution)
        or (contribution.strike_index and contribution.finding in (None, Finding.PRESUMED_FALSE))
        for contribution in list_header_records(state, header)
    )
    completes_audit |= verdict.reexecution is not None and (
        has_recheck(state, header)
        or has_final_audit(state, header)
        or is_replayable(state, header)
        or has_trial(state, header)
        or is_presumed
    )
    has_finding = list_convictions(state, command) or _needs_advisory(state, command)
    if not (has_finding or disputes or completes_audit):
        raise RejectedCommandError("the header is already settled")


def _withdraw_credit(state: LedgerState, command: RecordVerdict) -> None:
    fake = command.verdict.header.body
    training = select_header_training(state, command.verdict.header)
    step_count = get_local_steps(state.manifest.recipe, training, fake.slot.round_number)
    step_count *= get_work_factor(training)
    credit = Credit(int(fake.executor_index == fake.slot.host_index), step_count)
    withdraw_credit(state, CreditLoss(fake.slot, fake.executor_index, credit))
    passers = (command.final_slot or state.list_disputes(fake)[-1]).auditor_indexes
    for index in sorted(set(passers)):
        # A `FinalSlot` does not tell which of its passes counted.
        count = min(step_count, state.participants[index].audits.audited_step_count)
        withdraw_credit(state, CreditLoss(fake.slot, index, Credit(audited_step_count=count)))


def record_verdict(state: LedgerState, command: RecordVerdict) -> None:
    check_verdict(state, command)
    verdict, header = command.verdict, command.verdict.header.body
    convictions = list_convictions(state, command)
    false_passers = _list_false_passers(state, command)
    for index, offence, _ in _iterate_offences(state, command):
        is_challenger = index != header.executor_index and offence is not Offence.FALSE_PASS
        if is_challenger and not is_pardoned(state, index, header):
            exhaust_pending_probation(state, index, header.slot)
    is_final = _is_about_final_slot(state, command)
    if _needs_advisory(state, command):
        state.advisories.append(Advisory(state.log_index, header.slot, header.executor_index))
        state.certificate_link = state.link
        _withdraw_credit(state, command)
    unconfirmed_challenges = () if verdict.reexecution else list_challenges(state, header)
    continue_game(state, verdict, convictions)
    state.disputes = [dispute for dispute in state.disputes if dispute.header != header]
    contributions, is_false = list_header_records(state, header), _is_header_false(verdict)
    for contribution in contributions if verdict.reexecution else ():
        contribution.finding = Finding.FALSE if is_false else Finding.CORRECT
        if not is_false:
            audit_hooks.record_referee_pass(state, contribution)
    _set_unconfirmed_challenges(state, header, unconfirmed_challenges)
    complete_recheck(state, header, verdict.reexecution == get_claimed_result(header), is_final)
    discard_settled_audits(state)
    if verdict.reexecution:
        complete_trial(state, header, is_confirmed=not is_false)
        discard_presumed_passes(state, header)
    round_ = state.rounds.get(header.slot.round_number)
    disproved = round_.select_influential(contributions) if round_ and is_false else []
    if convictions or disproved:
        apply_convictions(state, convictions, disproved)
    if any(item.participant_index == header.executor_index for item in convictions):
        grant_probation(state, header.executor_index)
    for index in false_passers:
        record_disproved_pass(state, index, header.slot)


def check_equivocation(state: LedgerState, proof: EquivocationProof) -> None:
    executor_index, slot = proof.first.body.executor_index, proof.first.body.slot
    if not proof.is_conflicting:
        raise RejectedCommandError("the headers are not two results for one slot and executor")
    if executor_index not in state.participants or not is_punishable(state, executor_index, slot):
        raise RejectedCommandError(f"participant {executor_index} is convicted or not enrolled")
    if is_slot_pardoned(state, executor_index, slot):
        raise RejectedCommandError(f"participant {executor_index} is pardoned for this slot")


def record_equivocation(state: LedgerState, proof: EquivocationProof) -> None:
    check_equivocation(state, proof)
    header = proof.first.body
    if header.executor_index in state.convictions:
        exhaust_pending_probation(state, header.executor_index, header.slot)
        return
    apply_convictions(
        state,
        [
            Conviction(
                header.executor_index, state.log_index, Offence.EQUIVOCATION, header.slot, None
            )
        ],
    )
