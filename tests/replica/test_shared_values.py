"""A wrong value that a leader's planner and its own check share reaches no entry."""

import asyncio
import ctypes
from contextlib import contextmanager
from functools import partial

import pytest

from roundledger.ledger.audits import draw_generator
from roundledger.ledger.audits.draw_check import DrawChecker
from roundledger.ledger.audits.round_secrets import compute_beacon_value
from roundledger.ledger.state import create_state
from roundledger.ledger.transition import apply_entry
from roundledger.protocol import digests, entries
from roundledger.protocol.api import reads
from roundledger.protocol.draws import DrawAudits
from roundledger.protocol.encoding import decode
from roundledger.protocol.errors import CorruptMemoryError
from roundledger.protocol.manifest import MILLION, AuditPolicy, PolicyV2
from roundledger.server.constants import Constants
from roundledger.server.replica.leader import reveal_gate
from roundledger.server.replica.leader.draw_confirmation import DrawConfirmer
from roundledger.server.replica.leader.reports import GroupReports
from tests.client.scenarios import create_cluster, wait_for_completion
from tests.replica.cluster import ReplicaCluster, flip_bit
from tests.simulation.loop import CURRENT_PROCESS, wait_until

HOST_COUNT = 8


@contextmanager
def flip_last_letter(value, letter_offset):
    """Change an immutable `str` or `bytes` in place. Both end with a null byte."""
    byte = ctypes.c_uint8.from_address(id(value) + value.__sizeof__() - 1 - letter_offset)
    byte.value ^= 1
    try:
        yield
    finally:
        byte.value ^= 1


@pytest.mark.parametrize("changed_value", ["prefix", "domain", "copy_of_domain"])
def test_changed_domain_prefix_is_detected(changed_value):
    domain, copy, constants = (
        "-".join(("test", changed_value)),
        f"test-{changed_value}",
        Constants(),
    )
    prefix = digests.get_domain_prefix(domain)
    assert digests.get_domain_prefix(copy) is prefix
    constants.verify_values()
    values = {"prefix": (prefix, 2), "domain": (domain, 1), "copy_of_domain": (copy, 1)}
    try:
        with flip_last_letter(*values[changed_value]):
            digests.hash_bytes(copy, b"")
            with pytest.raises(CorruptMemoryError, match="prefix of domain 'test-"):
                constants.verify_values()
    finally:
        for key in [key for key in digests._prefixes if key.startswith("test-")]:
            del digests._prefixes[key]


def test_leader_logs_nothing_once_a_constant_has_changed():
    cluster = ReplicaCluster()
    cluster.expected_errors = (CorruptMemoryError,)

    async def run_scenario():
        name, value = cluster.get_leader_name(), [0]
        cluster.nodes[name]._context.constants.add_values(value=value)
        commands, value[0] = cluster.record_commands(), 1
        await cluster.finalize_rounds(1)
        assert list(cluster.exit_errors) == [name]
        assert not any(isinstance(command, entries.Accept) for command in commands)

    cluster.run_scenario(run_scenario)


async def verify_logged_draws(cluster):
    """Check every draw as `replay` does."""
    state, session = create_state(cluster.run), cluster.create_session("verifier")
    checker = DrawChecker(state, partial(compute_beacon_value, state, [cluster.keyed_run.beacon]))
    while not state.is_run_complete:
        request = reads.EntriesRead(first_index=state.log_index + 1)
        for entry in (await session.call_replica(reads.READ_ENTRIES, request)).entries:
            if entry and isinstance(command := decode(entry, entries.Entry).command, DrawAudits):
                checker.check_draws(command)
            apply_entry(state, entry)
    assert checker.checked_count


@pytest.mark.parametrize("stops_follower", [False, True])
@pytest.mark.parametrize("is_leader_wrong", [False, True])
def test_replica_that_draws_wrongly_leaves_a_ledger_that_replays(
    monkeypatch, is_leader_wrong, stops_follower
):
    audit, create_message = AuditPolicy(sample_ppm=MILLION // 2), draw_generator.create_message
    cluster = create_cluster(
        policy_type=PolicyV2, start_host_count=HOST_COUNT, last_round=6, audit=audit
    )
    names, wrong_names, exited_names = cluster.run.manifest.list_replica_names(), [], []
    run_node = cluster.run_node

    async def run_until_error(name, node):
        try:
            await run_node(name, node)
        except* CorruptMemoryError:
            exited_names.append(name)
            cluster.kill_process(name)

    def create_wrong_message(domain, *arguments):
        process = CURRENT_PROCESS.get()
        is_wrong = process and process.name in wrong_names
        return create_message(domain.upper() if is_wrong else domain, *arguments)

    async def run_scenario():
        cluster.start_nodes()
        for index in range(HOST_COUNT):
            cluster.start_participant(index, is_auditor=True)
        await cluster.wait_for_state(lambda state: state.head_round >= 1)
        await asyncio.sleep(0.5)  # No plan then waits for its confirmation.
        *followers, leader = sorted(names, key=lambda name: cluster.nodes[name].log.is_leader)
        wrong_names.append(leader if is_leader_wrong else followers[0])
        if stops_follower:
            cluster.kill_process(followers[1])
            await asyncio.sleep(5)
            cluster.start_node(followers[1])
        await wait_for_completion(cluster)
        await verify_logged_draws(cluster)

    cluster.run_node = run_until_error
    monkeypatch.setattr(draw_generator, "create_message", create_wrong_message)
    cluster.loop.run(run_scenario())
    assert set(exited_names) <= set(wrong_names)
    assert exited_names or stops_follower or not is_leader_wrong


def test_leader_whose_beacon_value_is_rejected_restarts(monkeypatch):
    cluster = ReplicaCluster()
    cluster.expected_errors = (CorruptMemoryError,)

    async def run_scenario():
        name = cluster.get_leader_name()

        def compute_wrong_value(*arguments):
            value = compute_beacon_value(*arguments)
            return flip_bit(value) if CURRENT_PROCESS.get().name == name else value

        monkeypatch.setattr(reveal_gate, "compute_beacon_value", compute_wrong_value)
        await cluster.commit_round()
        await wait_until(lambda: cluster.exit_errors, timeout_ms=10_000)
        await cluster.pass_audits()
        await wait_until(lambda: cluster.state.final_round)
        assert list(cluster.exit_errors) == [name]

    cluster.run_scenario(run_scenario)


def test_reports_that_change_during_a_confirmation_are_no_wrong_value(monkeypatch):
    cluster, find_results = ReplicaCluster(), GroupReports.find_results
    confirmed_commits = []

    async def discard_reports(_, commands):
        """A rollback does this while the peers repeat the draws."""
        if commits := [item for item in commands if isinstance(item, entries.Commit)]:
            confirmed_commits.extend(commits)
            await asyncio.sleep(0.05)
            GroupReports.find_results = lambda *_: None
            asyncio.get_running_loop().call_soon(
                setattr, GroupReports, "find_results", find_results
            )

    async def run_scenario():
        log = cluster.nodes[cluster.get_leader_name()].log
        term = log.term
        await cluster.commit_round()
        assert len(confirmed_commits) == 1 and log.term == term

    monkeypatch.setattr(GroupReports, "find_results", find_results)
    monkeypatch.setattr(DrawConfirmer, "confirm_draws", discard_reports)
    cluster.run_scenario(run_scenario)
