"""A renewal changes the secrets of later draws, and leaves the earlier ones checkable."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from roundledger.ledger.audits.draw_inputs import hash_draw_inputs
from roundledger.ledger.audits.renewals import build_renewal
from roundledger.ledger.state import create_state
from roundledger.ledger.transition import apply_entry
from roundledger.protocol.beacon import SEGMENT_LENGTH
from roundledger.protocol.errors import ConfigurationError
from roundledger.verify.replaying.draws import SpanDraws
from tests.audits.script import AuditScript
from tests.audits.test_revealed_secrets import reveal_first_secret, start_script


def build_next_renewal(script):
    return build_renewal(script.state, [script.keyed_run.beacon], script.state.chain_digest)


def test_replay_checks_every_draw_across_renewals():
    script = AuditScript(6, 4, repeat_ppm=500_000)
    for _ in range(2):
        script.run_rounds(2)
        script.apply(build_next_renewal(script))
    script.answer_audits()
    script.settle_rounds()
    assert script.state.final_round == 4
    state, entries = create_state(script.keyed_run.run), script.encoded_entries
    draws = SpanDraws(Mock(iterate_segments=lambda *_: [entries]), state, len(entries))
    for entry in draws.check_entries(entries):
        apply_entry(state, entry)
    assert draws.checker.checked_count >= 48 and not draws.checker.unchecked_counts


def test_round_that_is_revealed_before_a_renewal_becomes_final():
    script = start_script()
    reveal_first_secret(script)
    script.apply(build_next_renewal(script))
    script.run_rounds()
    script.settle_rounds()
    assert (script.state.final_round, script.state.audits.beacon_position) == (2, 1)


def test_renewal_of_a_replaced_chain_is_rejected():
    script = start_script()
    renewal = replace(build_next_renewal(script), owner_commitment=bytes(32))
    assert "not the current beacon chain" in script.append(renewal).rejection


def test_version_1_takes_no_renewal():
    script = AuditScript(2, 3, version=1)
    assert "has no RenewBeacon" in script.append(build_next_renewal(script)).rejection


def test_renewal_never_publishes_the_seed_of_the_owners_chain():
    script = start_script()
    value_count = (len(script.keyed_run.beacon.stored_values) - 1) * SEGMENT_LENGTH
    script.state.audits.beacon_position = value_count - 1
    with pytest.raises(ConfigurationError, match="chain ends"):
        build_next_renewal(script)


def test_inputs_of_a_draw_include_the_nonce():
    script = start_script()
    script.apply(build_next_renewal(script))
    digest, audits = hash_draw_inputs(script.state), script.state.audits
    audits.derivation = replace(audits.derivation, nonce=bytes(32))
    assert hash_draw_inputs(script.state) != digest
