"""Each entry of a version 1 ledger has the effect that it had in release 0.1.0."""

import lzma
from pathlib import Path

from roundledger.ledger.state import create_state
from roundledger.ledger.transition import apply_entry
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.history import FinalRound
from roundledger.protocol.manifest import SignedManifest, verify_manifest

LEDGERS_PATH = Path(__file__).parent / "releases" / "0.1.0-ledgers.xz"
Ledgers = list[tuple[SignedManifest, list[tuple[bytes, bytes, FinalRound | None]]]]


def test_random_ledgers_have_their_recorded_effects():
    ledgers = decode(lzma.decompress(LEDGERS_PATH.read_bytes()), Ledgers)
    assert ledgers
    for manifest, steps in ledgers:
        state = create_state(verify_manifest(manifest, manifest.body.owner_key))
        for encoded_entry, expected_effects, expected_final_round in steps:
            outcome, pending = apply_entry(state, encoded_entry), state.audits.pending
            audits = sorted((key, audit.reason, audit.assignees) for key, audit in pending.items())
            effects = (bool(outcome.rejection), state.epoch, list(state.convictions), audits)
            assert encode(effects) == expected_effects, f"log_index={state.log_index}"
            assert outcome.final_round == expected_final_round
        assert state.is_run_complete
