"""Successors of a `KeyedRun`, and the statements that its replicas and its owner sign."""

import dataclasses

from msgspec.structs import replace

from roundledger.protocol.certificates import Certificate, Cosignature, Cosigned, Finalization
from roundledger.protocol.closing import ClosingReason, ClosingStatement
from roundledger.protocol.history import ChainLink, Conviction, Offence
from roundledger.protocol.manifest import ParentLink, sign_manifest
from roundledger.protocol.related_runs import KeyVerdict, VerdictNotice, VerdictReport
from tests.support.runs import derive_key


def build_successor(parent, finalization, urls=(), owner_key=None, **manifest_fields):
    """Return a run that continues `finalization`. It trains from the program's initial weights."""
    owner_key, checkpoint_digest = (
        owner_key or parent.owner_key,
        finalization.checkpoint.compute_digest(),
    )
    link = ParentLink(parent.run.run_id, finalization.round_number, checkpoint_digest, 0)
    manifest = replace(
        parent.run.manifest,
        owner_key=owner_key.public_key,
        parent=link,
        parent_owner_key=parent.owner_key.public_key,
        parent_urls=tuple(urls),
        **manifest_fields,
    )
    return dataclasses.replace(parent, run=sign_manifest(manifest, owner_key), owner_key=owner_key)


def build_finalization(keyed_run, round_number=1):
    """Return that of a fully verified round whose checkpoint is the initial one."""
    checkpoint, link = keyed_run.run.manifest.initial_checkpoint, ChainLink(1, bytes(32))
    return Finalization(round_number, checkpoint, bytes(32), 1, 1, 1, 1, link, 0, (), ())


def build_verdict(keyed_run, slot, log_index=1, invite_key=None, **fields):
    """Return a conviction of the slot's host."""
    index = slot.host_index
    return KeyVerdict(
        conviction=Conviction(index, log_index, Offence.FALSE_HEADER, slot, None),
        invite_key=invite_key or derive_key("invite", index).public_key,
        run_id=keyed_run.run.run_id,
        **fields,
    )


def cosign_statement(keyed_run, statement):
    return tuple(
        Cosignature(index, key.sign(keyed_run.run.run_id, statement).signature)
        for index, key in enumerate(keyed_run.replica_keys)
    )


def sign_report(keyed_run, **fields):
    notice = VerdictNotice(**fields)
    cosigned = Cosigned(notice, cosign_statement(keyed_run, notice))
    return VerdictReport(manifest=keyed_run.run.signed_manifest, notice=cosigned)


def sign_closing(keyed_run, finalization, **fields):
    cosignatures = cosign_statement(keyed_run, finalization)
    defaults = {
        "certificate": Certificate(keyed_run.run.signed_manifest, finalization, cosignatures),
        "fully_verified_round": finalization.round_number,
        "reason": ClosingReason.RETIRED,
    }
    return keyed_run.owner_key.sign(keyed_run.run.run_id, ClosingStatement(**defaults | fields))
