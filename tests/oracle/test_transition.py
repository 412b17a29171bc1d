"""The transition gives the outcome and the state of its frozen copy, after every entry.

If a rule has changed on purpose, see the docstring of this package.
"""

import lzma
from random import Random

import pytest

from roundledger.ledger.audits import hooks
from roundledger.ledger.state import create_state
from roundledger.ledger.transition import apply_entry
from roundledger.protocol.encoding import decode
from roundledger.protocol.manifest import verify_manifest
from roundledger.protocol.rules import LATEST_REVISION
from tests.compatibility.generate_version2_ledgers import record_ledger
from tests.compatibility.test_released_transition import LEDGERS_PATH, Ledgers
from tests.oracle.description import describe_frozen_state, describe_state
from tests.oracle.extension import iterate_extended_entries
from tests.oracle.frozen import state as frozen_state
from tests.oracle.frozen import transition as frozen_transition
from tests.simulation.scenario import Scenario


def compare_transitions(signed_manifest, encoded_entries):
    run = verify_manifest(signed_manifest, signed_manifest.body.owner_key)
    state, expected_state = create_state(run), frozen_state.create_state(run)
    for log_index, entry in enumerate(encoded_entries, 1):
        outcome = vars(apply_entry(state, entry))
        assert outcome == vars(frozen_transition.apply_entry(expected_state, entry)), log_index
        assert describe_state(state) == describe_frozen_state(expected_state), log_index
    assert state.final_round


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0"])
def test_stored_ledgers(release):
    data = lzma.decompress(LEDGERS_PATH.with_name(f"{release}-ledgers.xz").read_bytes())
    for manifest, steps in decode(data, Ledgers)[:3]:
        compare_transitions(manifest, [step[0] for step in steps])


@pytest.mark.parametrize("seed", range(4))
def test_random_ledgers_of_the_latest_revision(seed):
    manifest, steps = record_ledger(seed, LATEST_REVISION)
    compare_transitions(manifest, [step[0] for step in steps])


@pytest.mark.parametrize("feature_name", ["owner_orders", "related_runs"])
def test_simulated_ledgers(feature_name):
    scenario = Scenario(1, feature_name=feature_name, rules_name="selective")
    scenario.run()
    compare_transitions(scenario.simulation.run.signed_manifest, scenario.simulation.monitor.log)


@pytest.mark.parametrize("seed", range(3))
def test_draws_passes_and_timeouts_that_no_leader_would_log(seed):
    manifest, steps = record_ledger(seed, seed % (LATEST_REVISION + 1))
    compare_transitions(manifest, iterate_extended_entries(manifest, steps, Random(seed)))


def test_comparison_sees_a_changed_rule(monkeypatch):
    manifest, steps = record_ledger(0, LATEST_REVISION)
    monkeypatch.setattr(hooks, "record_referee_pass", lambda state, item: None)
    with pytest.raises(AssertionError):
        compare_transitions(manifest, [step[0] for step in steps])
