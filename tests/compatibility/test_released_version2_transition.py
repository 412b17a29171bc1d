"""Each entry of a released version 2 ledger keeps its effect, also on certificates."""

import lzma

import pytest

from roundledger.ledger.state import create_state
from roundledger.ledger.transition import apply_entry
from roundledger.protocol.encoding import decode
from roundledger.protocol.manifest import verify_manifest
from tests.compatibility.generate_version2_ledgers import encode_effects
from tests.compatibility.test_released_transition import LEDGERS_PATH, Ledgers


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "0.4.0"])
def test_random_ledgers_have_their_recorded_effects(release):
    data = LEDGERS_PATH.with_name(f"{release}-ledgers.xz").read_bytes()
    ledgers = decode(lzma.decompress(data), Ledgers)
    assert ledgers
    for manifest, steps in ledgers:
        state = create_state(verify_manifest(manifest, manifest.body.owner_key))
        final_rounds = []
        for encoded_entry, expected_effects, expected_final_round in steps:
            outcome = apply_entry(state, encoded_entry)
            assert outcome.final_round == expected_final_round
            final_rounds += filter(None, [outcome.final_round])
            effects = encode_effects(state, outcome, final_rounds)
            assert effects == expected_effects, f"log_index={state.log_index}"
        assert state.audits.pardons and state.final_round > 20
