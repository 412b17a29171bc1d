"""Checks the signatures inside a command against the keys that the ledger has enrolled."""

from collections.abc import Iterator
from typing import Any

from roundledger.ledger.state import LedgerState
from roundledger.protocol import entries
from roundledger.protocol.closing import verify_closing
from roundledger.protocol.cosignatures import verify_cosignatures
from roundledger.protocol.digests import Digest
from roundledger.protocol.draws import RequestRechecks
from roundledger.protocol.enrollment import verify_enrollment
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.final_audits import RequestFinalAudits
from roundledger.protocol.games import OpenLateGame, RecordGame
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.levels import RecordLevel
from roundledger.protocol.manifest import Run, compute_run_id, verify_manifest
from roundledger.protocol.probation import RequestTrial
from roundledger.protocol.profiles import RecordProfile
from roundledger.protocol.signatures import PublicKey, Signed, hash_verification, verify_signature


def get_public_key(state: LedgerState, participant_index: ParticipantIndex) -> PublicKey:
    if participant_index not in state.participants:
        raise VerificationError(f"participant {participant_index} is not enrolled")
    return state.participants[participant_index].public_key


def iterate_signed_statements(
    command: entries.Command,
) -> Iterator[tuple[Signed[Any], ParticipantIndex]]:
    """Yield each statement that a participant signed, with that participant's index."""
    match command:
        case entries.Accept(headers):
            yield from ((header, header.body.executor_index) for header in headers)
        case RequestRechecks(rechecks):
            yield from ((item.header, item.header.body.executor_index) for item in rechecks)
        case RequestFinalAudits(batch):
            yield from ((item.header, item.header.body.executor_index) for item in batch.targets)
        case entries.RecordPasses(passes):
            yield from ((audit_pass, audit_pass.body.auditor_index) for audit_pass in passes)
        case (
            entries.OpenDispute(challenge)
            | entries.ConfirmChallenge(challenge)
            | OpenLateGame(challenge)
        ):
            yield challenge, challenge.body.challenger_index
            yield challenge.body.header, challenge.body.header.body.executor_index
        case entries.RecordVerdict(verdict):
            yield verdict.header, verdict.header.body.executor_index
            yield from ((proof.claim, proof.party_index) for proof in verdict.fraud_proofs)
        case RecordGame(result):
            yield from ((proof.claim, proof.party_index) for proof in result.fraud_proofs)
        case RecordProfile(change):
            yield change, change.body.participant_index
        case RequestTrial(trial):
            yield trial.header, trial.header.body.executor_index
        case RecordLevel(report):
            yield report, report.body.participant_index
        case entries.RecordVariation(header):
            yield header, header.body.executor_index
        case entries.RecordEquivocation(proof) | entries.SuspectEquivocation(proof):
            yield proof.first, proof.first.body.executor_index
            yield proof.second, proof.second.body.executor_index


def verify_command_signatures(run: Run, state: LedgerState, command: entries.Command) -> None:
    match command:
        case entries.Enroll(enrollment):
            verify_enrollment(run, enrollment)
        case entries.ApplyOrder(order):
            verify_signature(run.run_id, order, run.manifest.owner_key)
        case entries.RecordReport(report):
            # The transition checks that this run id is that of an ancestor or a successor.
            other = verify_manifest(report.manifest, report.manifest.body.owner_key)
            notice = verify_cosignatures(other, report.notice, report.notice.body.key_replacements)
            orders = notice.finalization.signed_orders if notice.finalization else ()
            for order in (*orders, *notice.removals):
                verify_signature(other.run_id, order, other.manifest.owner_key)
        case entries.RecordClosing(closing):
            manifest = closing.body.certificate.manifest.body
            verify_closing(closing, compute_run_id(manifest), manifest.owner_key)
        case _:
            for signed, signer_index in iterate_signed_statements(command):
                verify_signature(run.run_id, signed, get_public_key(state, signer_index))


def hash_signature_check(
    state: LedgerState, signed: Signed[Any], signer_index: ParticipantIndex
) -> Digest:
    """Return a digest of all inputs of the check, so that equal digests have equal results."""
    return hash_verification(state.run_id, signed, get_public_key(state, signer_index))
