"""Adds arbitrary draws, passes and timeouts to the entries of a recorded ledger."""

from msgspec.structs import replace

from roundledger.protocol.audits import AuditPass, AuditReason
from roundledger.protocol.contributions import hash_header
from roundledger.protocol.draws import (
    AuditTimeout,
    DrawAudits,
    DrawKind,
    RepeatDraw,
    Selection,
    UpdateAuditors,
)
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.entries import Entry, RecordPasses, Tick
from roundledger.protocol.manifest import verify_manifest
from roundledger.protocol.signatures import Signed
from tests.ledger.script import SIGNATURE
from tests.oracle.frozen.audits.draw_generator import build_draw
from tests.oracle.frozen.audits.pool import hash_draw_inputs
from tests.oracle.frozen.state import create_state
from tests.oracle.frozen.transition import apply_entry

ADDED_COUNT = 6


def extend_command(state, command, random):
    groups = (
        group for i in state.rounds.values() for group in (i.contributions, i.abandoned, i.struck)
    )
    if not (records := [item for group in groups for item in group.values()]):
        return command
    indexes = [*state.participants, 2**40]
    targets = random.choices(records[-12:] + records[:4], k=ADDED_COUNT)

    def choose_auditor(item):
        audit = state.audits.pending.get(item.contribution_id)
        return random.choice([*(audit.assignments if audit else ()), random.choice(indexes)])

    match command:
        case DrawAudits():
            draws = [
                build_draw(
                    state, item, random.choice(list(DrawKind)), *random.choices(indexes, k=3)
                )
                for item in targets
            ]
            first, reason = draws[0], random.choice(list(AuditReason))
            selection = Selection(
                first.round_number, first.host_index, first.contribution_id, reason
            )
            repeats = (RepeatDraw(i.contribution_id, True, i.input_checksum) for i in draws)
            return replace(
                command,
                pool_version=state.audits.pool.version,
                selections=(*command.selections, selection),
                repeats=(*command.repeats, *repeats),
                draws=(*draws, *command.draws),
                input_digest=hash_draw_inputs(state),
            )
        case RecordPasses(passes):
            digests = [hash_header(state.run_id, item.header) for item in targets]
            added = (
                Signed(
                    AuditPass(choose_auditor(item), item.contribution_id, digest, digest), SIGNATURE
                )
                for item, digest in zip(targets, digests, strict=True)
            )
            return RecordPasses((*added, *passes))
        case UpdateAuditors() | Tick():
            command = command if isinstance(command, UpdateAuditors) else UpdateAuditors()
            added = (AuditTimeout(i.contribution_id, choose_auditor(i), False) for i in targets)
            return replace(command, timeouts=(*command.timeouts, *added))
    return command


def iterate_extended_entries(signed_manifest, steps, random):
    """The additions start once a round is final, because they can block every later one."""
    state = create_state(verify_manifest(signed_manifest, signed_manifest.body.owner_key))
    for encoded_entry, *_ in steps:
        if encoded_entry and state.final_round:
            entry = decode(encoded_entry, Entry)
            command = extend_command(state, entry.command, random)
            encoded_entry = encode(Entry(entry.time_ms, command))
        apply_entry(state, encoded_entry)
        yield encoded_entry
