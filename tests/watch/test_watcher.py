"""A watcher against simulated servers: honest ones, wrong ones and forked ones."""

import asyncio
from collections import Counter
from dataclasses import replace as replace_fields

import pytest
from msgspec.structs import replace

from roundledger.client.download.transfers import Downloader
from roundledger.harness.behaviors import CorruptOperation
from roundledger.ledger.state import create_state, encode_state
from roundledger.protocol.api.attestations import LedgerNoticeRead
from roundledger.protocol.api.participation import SUBMIT_ORDER, OrderRequest
from roundledger.protocol.api.reads import GET_CERTIFICATE, READ_ENTRIES
from roundledger.protocol.api.stripes import GET_UPDATES, ByteRange
from roundledger.protocol.api.watching import REPORT_FAKE, FakeReport
from roundledger.protocol.checkpoints import build_checkpoint
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import MILLION, AuditPolicy, PolicyV2
from roundledger.protocol.orders import Order, Reinstate
from roundledger.protocol.replies import UnavailableError
from roundledger.server.referee import fake_reports
from roundledger.verify.downloads import fetch_cosigned_notice
from roundledger.verify.evidence.findings import verify_evidence
from roundledger.verify.evidence.forks import Anchor, ForkEvidence
from roundledger.verify.watch import watcher as watcher_module
from roundledger.verify.watch.feed import ProvedForkError, confirm_anchor, fetch_batch
from roundledger.verify.watch.ledger_check import LedgerCheck
from roundledger.verify.watch.tensor_check import TensorCheck, WrongResultError
from tests.client.scenarios import ROUND_MS, create_cluster, start_auditors, wait_for_completion
from tests.ledger.script import SAMPLE_ONLY
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.disk import MemoryDisk
from tests.simulation.loop import wait_until
from tests.simulation.patching import replace_attribute
from tests.simulation.witness import SimulatedWitness
from tests.support.runs import derive_key

FULL_AUDITS = AuditPolicy(sample_ppm=MILLION)
NO_AUDITS = replace(SAMPLE_ONLY, sample_ppm=0)


def build_cluster(last_round=4, audit=FULL_AUDITS, **fields):
    cluster = create_cluster(policy_type=PolicyV2, last_round=last_round, audit=audit, **fields)
    cluster.serves_optimizer = True
    return cluster


def start_run(cluster, host_indexes=(0, 1)):
    cluster.start_nodes()
    start_auditors(cluster)
    for index in host_indexes:
        cluster.start_participant(index)


async def catch_up(witness, cluster):
    async with asyncio.timeout(120):
        await witness.follow_run(cluster, lambda is_current: is_current)


def compute_digests(cluster):
    commits = (item.commit for item in cluster.observer.final_rounds)
    return [build_checkpoint(item.results).compute_digest() for item in commits]


async def fetch_digests(witness, cluster, last_round):
    return [await witness.fetch_digest(cluster, number + 1) for number in range(last_round)]


def test_late_witness_derives_every_step_once_it_has_the_optimizer_state():
    cluster, witness = build_cluster(last_round=12), SimulatedWitness(start_round=2)

    async def run_scenario():
        start_run(cluster)
        await cluster.wait_for_state(lambda state: state.final_round >= 4)
        witness.start(cluster)
        await wait_for_completion(cluster)
        await wait_until(lambda: witness.counts["cosignatures"] == 11)
        assert await fetch_digests(witness, cluster, 12) == [None, *compute_digests(cluster)[1:]]

    cluster.loop.run(run_scenario())
    counts = witness.counts
    assert counts["checked_rounds"] == counts["checked_deltas"] == counts["checked_sums"] == 10
    assert 5 <= counts["checked_steps"] < 10
    assert counts["draws"] and not counts["unchecked_draws"]


def test_stored_state_does_not_grow_with_the_run():
    cluster, witness, sizes = build_cluster(last_round=40), SimulatedWitness(), []

    async def run_scenario():
        start_run(cluster)
        witness.start(cluster)
        for round_number in (12, 36):
            await wait_until(lambda n=round_number: witness.counts["cosignatures"] >= n, 300_000)
            sizes.append(sum(map(len, witness.disk.copy_image().values())))

    cluster.loop.run(run_scenario())
    assert sizes[1] < 1.5 * sizes[0]


@pytest.mark.parametrize(
    ("target", "wrapper", "message"),
    [
        (
            "training.optimizer:scale_rates",
            lambda scale, recipe, step: [rate // 2 for rate in scale(recipe, step)],
            "sum of stripe 0 does not give the checkpoint",
        ),
        ("ledger.audits.draw_generator:DrawGenerator._get_secret", lambda *_: bytes(32), "beacon"),
        ("protocol.signatures:verify_signature", lambda _, __, signed, ___: signed.body, "order"),
        (
            "ledger.certification:build_finalization",
            lambda build, *values: replace(build(*values), contribution_root=bytes(32)),
            "contribution_root of the certificate",
        ),
    ],
)
def test_what_all_servers_agree_on_is_found_and_not_cosigned(target, wrapper, message):
    cluster, witness = build_cluster(), SimulatedWitness()

    async def run_scenario():
        with replace_attribute(target, lambda original: lambda *values: wrapper(original, *values)):
            start_run(cluster)
            if message == "order":
                order = derive_key("outsider").sign(cluster.run.run_id, Order(1, Reinstate(())))
                await cluster.create_session("owner").call_replica(
                    SUBMIT_ORDER, OrderRequest(order)
                )
            await wait_for_completion(cluster)
            if "certificate" in message:  # The watcher does not call that function.
                await catch_up(witness, cluster)
        await catch_up(witness, cluster)

    with pytest.raises(WrongResultError, match=message):
        cluster.loop.run(run_scenario())
    assert not witness.counts["cosignatures"]


async def list_finalized_rounds(cluster):
    ledger = LedgerCheck(cluster.run, encode_state(create_state(cluster.run)), (), Counter())
    batch = await fetch_batch(cluster.create_session("reader"), cluster.run, None)
    return list(filter(None, (ledger.check_entry(entry, None)[1] for entry in batch.entries)))


@pytest.mark.parametrize(
    ("field", "reads_updates", "message"),
    [
        ("aggregate", True, "signed updates of round 1"),
        ("optimizer", True, "sum of stripe 0"),
        ("weights", False, "delta of stripe 0"),
    ],
)
def test_each_false_digest_of_a_commit_is_found(field, reads_updates, message):
    cluster = build_cluster(last_round=1)

    async def run_scenario():
        start_run(cluster)
        await wait_for_completion(cluster)
        (item,) = await list_finalized_rounds(cluster)
        (result,) = (commit := item.final_round.commit).results
        commit = replace(commit, results=(replace(result, **{field: b"x" * 32}),))
        item = replace_fields(item, final_round=replace(item.final_round, commit=commit))
        # The aggregators serve the true updates under the false digest too.
        cluster.network.message_editors.append(
            lambda *values: values[-1].replace(b"x" * 32, result.aggregate)
        )
        check = TensorCheck(cluster.run.manifest, reads_updates, Counter())
        await check.check_round(Downloader(cluster.create_session("x"), cluster.run.manifest), item)

    with pytest.raises(WrongResultError, match=message):
        cluster.loop.run(run_scenario())


@pytest.mark.parametrize("lie", ["entries", "updates", "order of updates"])
def test_lying_minority_causes_no_accusation(lie):
    cluster, witness, edit_counts = build_cluster(), SimulatedWitness(), Counter()

    def edit_message(source, target, endpoint, message_type, data):
        if target != witness.name or (source.endswith("2") and edit_counts[lie]):
            return data
        message = decode(data, message_type)
        if endpoint is READ_ENTRIES and lie == "entries" and not edit_counts[lie]:
            message = replace(message, entries=(b"\xc1", *message.entries[1:]))
        elif endpoint is GET_UPDATES and lie != "entries":
            half, payloads = len(message.data) // 2, bytes(message.data)
            payloads = (
                payloads[:half] * 2 if lie == "updates" else payloads[half:] + payloads[:half]
            )
            message = ByteRange(memoryview(payloads), message.total_bytes)
        else:
            return data
        edit_counts[lie] += 1
        return encode(message)

    async def run_scenario():
        start_run(cluster)
        await wait_for_completion(cluster)
        cluster.network.message_editors.append(edit_message)
        await catch_up(witness, cluster)

    cluster.loop.run(run_scenario())
    assert edit_counts[lie] and witness.counts["checked_sums"] == 4


def create_watcher(cluster, counts, **settings):
    """Return a watcher from round 0 on, and its downloader."""
    session = cluster.create_session("watcher")
    session.retry_timeout_ms = 3_000
    settings = watcher_module.WatchSettings(start_round=0, **settings)
    watcher = watcher_module.Watcher(cluster.run, MemoryDisk(0), settings, counts)
    return watcher, Downloader(session, cluster.run.manifest)


@pytest.mark.parametrize("wrong_index", range(3))
@pytest.mark.parametrize("endpoint", [READ_ENTRIES, GET_UPDATES, GET_CERTIFICATE])
def test_one_wrong_server_fails_no_attempt(endpoint, wrong_index):
    cluster, counts = build_cluster(), Counter()

    def edit_message(source, target, sent_endpoint, message_type, data):
        if (target, sent_endpoint, source[-1]) != ("watcher", endpoint, str(wrong_index)):
            return data
        message = decode(data, message_type)
        if endpoint is READ_ENTRIES:
            return encode(replace(message, entries=(b"\xc1", *message.entries[1:])))
        if endpoint is GET_CERTIFICATE:
            return encode(
                replace(message, certificate=replace(message.certificate, cosignatures=()))
            )
        return encode(ByteRange(memoryview(bytes(len(message.data))), message.total_bytes))

    async def run_scenario():
        start_run(cluster)
        await wait_for_completion(cluster)
        cluster.network.message_editors.append(edit_message)
        watcher, downloader = create_watcher(cluster, counts)
        assert await watcher.advance(downloader)

    cluster.loop.run(run_scenario())
    assert counts["checked_sums"] == 4


def test_withheld_entries_are_not_the_end_of_the_ledger():
    cluster = build_cluster()

    def withhold_entries(source, target, endpoint, message_type, data):
        if (target, endpoint) != ("watcher", READ_ENTRIES):
            return data
        return encode(replace(decode(data, message_type), entries=()))

    async def run_scenario():
        start_run(cluster)
        await cluster.wait_for_state(lambda state: state.final_round)
        watcher, downloader = create_watcher(cluster, Counter())
        assert await watcher.advance(downloader)
        await wait_for_completion(cluster)
        cluster.network.message_editors.append(withhold_entries)
        await watcher.advance(downloader)

    with pytest.raises(UnavailableError, match="no replica sent the signed entries"):
        cluster.loop.run(run_scenario())


def test_once_ends_where_the_ledger_ended_at_its_start():
    cluster, counts = build_cluster(last_round=None), Counter()

    async def run_scenario():
        start_run(cluster)
        await cluster.wait_for_state(lambda state: state.final_round)
        watcher, downloader = create_watcher(cluster, counts, is_once=True)
        assert await watcher.advance(downloader)
        log_index = watcher.state.log_index
        await cluster.wait_for_state(lambda state: state.final_round > watcher.checked_round)
        assert await watcher.advance(downloader) and watcher.state.log_index == log_index

    cluster.loop.run(run_scenario())


def test_failed_request_for_a_certificate_counts_no_check_twice():
    cluster, counts = build_cluster(), Counter()

    def damage_certificate(source, target, endpoint, message_type, data):
        if (target, endpoint) != ("watcher", GET_CERTIFICATE):
            return data
        message = decode(data, message_type)
        return encode(replace(message, certificate=replace(message.certificate, cosignatures=())))

    async def run_scenario():
        start_run(cluster)
        await wait_for_completion(cluster)
        cluster.network.message_editors.append(damage_certificate)
        watcher, downloader = create_watcher(cluster, counts)
        for _ in range(2):
            with pytest.raises((UnavailableError, VerificationError)):
                await watcher.advance(downloader)
        cluster.network.message_editors.clear()
        await watcher.advance(downloader)

    cluster.loop.run(run_scenario())
    assert {count for name, count in counts.items() if name.startswith("checked_")} == {4}


def test_found_fake_is_reported_after_a_restart_without_samples():
    cluster = build_cluster(last_round=3, audit=NO_AUDITS, window_ms=4 * ROUND_MS)
    witness = SimulatedWitness(sample_count=2)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        cluster.start_participant(1, behaviors=[CorruptOperation(first_round=2)])
        assert not (await wait_for_completion(cluster)).convictions
        cluster.kill_process("referee-0")
        witness.start(cluster)
        await wait_until(lambda: witness.counts["fakes"])
        await asyncio.sleep(ROUND_MS / 1000)
        witness.cut_power()
        witness.sample_count = 0
        cluster.start_node("referee-0")
        witness.start(cluster)
        await cluster.wait_for_state(lambda state: state.advisories)
        await wait_until(lambda: witness.watcher.warnings and not witness.watcher.fakes.headers)

    cluster.loop.run(run_scenario())


def test_late_watcher_samples_every_round_and_no_struck_work():
    cluster, witness = build_cluster(last_round=12), SimulatedWitness(sample_count=3)

    async def run_scenario():
        start_run(cluster)
        cluster.start_participant(2, behaviors=[CorruptOperation(first_round=2)])
        assert (await wait_for_completion(cluster)).rollbacks
        count = cluster.observer.final_rounds[-1].lineage_contribution_count
        witness.start(cluster)
        await wait_until(lambda: witness.counts["samples"] >= count)
        await wait_until(lambda: witness.watcher.sampler.is_idle)

    cluster.loop.run(run_scenario())
    assert not witness.counts["fakes"] and not witness.watcher.has_advisory


@pytest.mark.parametrize(("forked_round_count", "is_upgraded"), [(1, False), (5, True)])
def test_fork_is_proved_offline_and_never_cosigned(forked_round_count, is_upgraded, monkeypatch):
    """The same keys sign a second history, which is shorter or longer."""
    cluster, witness = build_cluster(last_round=None), SimulatedWitness()
    fork = SimulatedCluster(cluster.loop, cluster.keyed_run)

    async def run_scenario():
        start_run(cluster)
        witness.start(cluster)
        await wait_until(lambda: witness.counts["cosignatures"] >= 3)
        digests = await fetch_digests(witness, cluster, 3)
        witness.cut_power()
        if is_upgraded:
            monkeypatch.setattr(watcher_module, "compute_layout_digest", lambda: bytes(32))
        start_run(fork, (2, 3))
        await fork.wait_for_state(lambda state: state.final_round >= forked_round_count)
        with pytest.raises(ProvedForkError) as caught:
            await catch_up(witness, fork)
        witness.start(cluster)
        await wait_until(lambda: witness.counts["cosignatures"] >= 12)
        assert await fetch_digests(witness, cluster, 8) == compute_digests(cluster)[:8]
        assert digests == compute_digests(cluster)[:3] and digests[0] != compute_digests(fork)[0]
        return caught.value.evidence

    evidence, key = cluster.loop.run(run_scenario()), cluster.run.manifest.owner_key
    expected = "later that it ends" if forked_round_count == 1 else "two different ledgers"
    assert expected in verify_evidence(evidence, key).statement
    minority = replace(evidence.later, cosignatures=evidence.later.cosignatures[:1])
    with pytest.raises(VerificationError, match="needs 2"):
        verify_evidence(replace(evidence, later=minority), key)


def test_honest_statements_in_any_order_prove_no_fork():
    cluster = build_cluster(last_round=None)

    async def run_scenario():
        start_run(cluster)
        session, run = cluster.create_session("reader"), cluster.run
        await cluster.wait_for_state(lambda state: state.final_round)
        request = LedgerNoticeRead(bytes(16), cluster.observer.state.log_index + 20)
        early = await fetch_cosigned_notice(session, run, request)
        await cluster.wait_for_state(lambda state: state.log_index > request.log_index)
        anchor = Anchor(notice=await fetch_cosigned_notice(session, run, request))
        return anchor, [early, await confirm_anchor(session, run, anchor)]

    anchor, notices = cluster.loop.run(run_scenario())
    for notice in notices:
        evidence = ForkEvidence(cluster.run.signed_manifest, anchor, notice, b"")
        with pytest.raises(VerificationError, match="one ledger can have made both"):
            verify_evidence(evidence, cluster.run.manifest.owner_key)


@pytest.mark.parametrize("is_final", [False, True])
def test_reported_fake_convicts_its_executor(is_final):
    cluster = build_cluster(last_round=3, audit=NO_AUDITS, window_ms=4 * ROUND_MS)
    witness = SimulatedWitness(sample_count=2)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        cluster.start_participant(1, behaviors=[CorruptOperation(first_round=2)])
        if is_final:
            assert not (await wait_for_completion(cluster)).convictions
        witness.start(cluster)
        return await cluster.wait_for_state(
            lambda state: len(state.advisories) == 2 if is_final else state.is_run_complete
        )

    state = cluster.loop.run(run_scenario())
    assert witness.counts["fake_reports"] and bool(state.advisories) == is_final
    assert [item.executor_index for item in state.advisories] == [1, 1] * is_final
    assert bool(state.rollbacks) != is_final


def test_false_report_logs_nothing_and_suspends_its_address(monkeypatch):
    monkeypatch.setattr(fake_reports, "SUSPENSION_ROUND_COUNT", 4)
    cluster = build_cluster(last_round=2, audit=NO_AUDITS)

    async def run_scenario():
        start_run(cluster)
        await wait_for_completion(cluster)
        items, transport = (
            await list_finalized_rounds(cluster),
            cluster.network.create_transport("x"),
        )

        async def report_header(header):
            reply = await transport.call(
                "referee-0", REPORT_FAKE, FakeReport(header), timeout_ms=500
            )
            await asyncio.sleep(ROUND_MS / 1000)
            return reply.is_taken

        unknown = replace(items[0].headers[0], update_digest=bytes(32))
        taken = [await report_header(item) for item in (unknown, *items[0].headers)]
        assert taken == [True, True, False]
        await asyncio.sleep(1.5 * ROUND_MS / 1000)
        # These follow the false report by 3.5 and 4.5 round lengths.
        assert [await report_header(items[1].headers[0]) for _ in range(2)] == [False, True]

    cluster.loop.run(run_scenario())
    assert not cluster.nodes["referee-0"].collect_metrics()["roundledger_referee_verdicts_total"]
