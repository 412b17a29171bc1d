"""Limits of the checks for wrong results. Each test asserts what the product lacks."""

import itertools

import numpy as np

from tests.referee.test_known_issues import expect_failure
from tests.referee.test_mistakes import HOSTS, create_audited_cluster, edit_slot, run_cluster
from tests.replica.cluster import simulate
from tests.support.convictions import get_convictions


@expect_failure("a cheater can sign the same header")
def test_host_whose_hardware_errs_once_is_not_convicted(monkeypatch):
    edit_slot(monkeypatch, lambda name, seed: ~seed if name == "participant-0" else seed)
    state, _ = run_cluster(create_audited_cluster())
    assert not get_convictions(state) and not state.audits.is_on_probation(0)


@expect_failure("nobody can re-execute a slot without a single result")
def test_accepted_contribution_whose_result_varies_stays_in_its_round(monkeypatch):
    counter = itertools.count(1)
    edit_slot(monkeypatch, lambda _, seed: seed + np.uint8(next(counter)))
    run_cluster(cluster := create_audited_cluster())
    assert len(cluster.observer.final_rounds[1].contributions) == len(HOSTS)


@expect_failure("one replica answers a read, and checks its state only periodically")
@simulate()
async def test_wrong_value_in_a_replica_reaches_no_read(cluster):
    await cluster.finalize_rounds(1)
    name = cluster.list_follower_names()[0]
    cluster.nodes[name].state.epoch ^= 4
    assert (await cluster.fetch_status(name)).position.epoch == 0
