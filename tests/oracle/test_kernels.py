"""The compiled arithmetic equals the plain one, also for values that no recorded ledger has."""

import zlib
from random import Random

import numpy as np
import pytest

from roundledger.ledger.audits.draw_generator import DrawGenerator
from roundledger.ledger.audits.draw_inputs import compute_input_checksums
from roundledger.ledger.audits.shares import compute_shares
from roundledger.protocol.digests import hash_values
from roundledger.protocol.draws import DrawKind
from roundledger.protocol.encoding import MAX_INTEGER, encode
from tests.audits.script import AuditScript
from tests.audits.test_guards import apply_draw
from tests.oracle.frozen.audits import pool as frozen_pool

# Each is the first or the last of a MessagePack format.
BOUNDARY_INDEXES = [127, 128, 255, 256, 65_535, 65_536, 2**32 - 1, 2**32, MAX_INTEGER]


@pytest.mark.parametrize(("key_count", "max_weight"), [(5, 2), (300, 10**4), (600, MAX_INTEGER)])
@pytest.mark.parametrize("seed", range(3))
def test_shares_are_exact_for_any_weights(key_count, max_weight, seed):
    random = Random(seed)
    indexes = random.sample(range(10**6), key_count)
    weights = {index: random.choice([0, *[random.randint(0, max_weight)] * 9]) for index in indexes}
    weights[indexes[0]] = max_weight
    cap_size = random.randint(1, 2 * key_count)
    shares, ranking = compute_shares(np.array(indexes), np.array([*weights.values()]), cap_size)
    actual = [(indexes[offset], shares[offset]) for offset in ranking if shares[offset]]
    assert actual == list(frozen_pool.compute_shares(indexes, weights, cap_size).items())


@pytest.mark.parametrize("replacement_count", [1, 32, 33, 128, 129, 2**15, 2**15 + 1])
@pytest.mark.parametrize("auditor_count", [9, 10, 40])
def test_checksum_covers_the_canonical_encoding(replacement_count, auditor_count):
    script = AuditScript(1, 0)
    indexes = [*BOUNDARY_INDEXES, *range(1, auditor_count - len(BOUNDARY_INDEXES) + 1)]
    for index in indexes:
        script.enroll(index, is_host=False, is_auditor=True)
    script.connect_auditors(indexes)
    script.run_planner()
    script.open_round()
    script.accept_hosts()
    contribution = script.get_contribution(1, 0)
    assert apply_draw(script, contribution, DrawKind.FRESH, *indexes)
    script.get_audit(1, 0).replacement_count = replacement_count
    expected = zlib.crc32(encode([1, 0, 0, 0, 1, -replacement_count, *indexes]))
    assert compute_input_checksums(script.state.table, contribution.row_array) == [expected]


@pytest.mark.parametrize("purpose", ["spare", "best-effort"])
def test_secret_number_is_that_of_the_canonical_encoding(purpose):
    script = AuditScript(0, 1, sample_ppm=0)
    for index in BOUNDARY_INDEXES:
        script.enroll(index)
    rows = script.open_round().list_rows
    script.accept_hosts()
    get_value = script.keyed_run.beacon.compute_value
    actual = DrawGenerator(script.state, get_value).compute_numbers(purpose, rows()).tolist()
    prefix = purpose, script.state.run_id, get_value(1), 1
    assert actual == [int.from_bytes(hash_values(*prefix, i, 0)[:8]) for i in BOUNDARY_INDEXES]
