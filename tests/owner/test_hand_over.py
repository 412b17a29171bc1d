"""`hand-over` refuses before it ends the old run, and its successor follows the ledger."""

import asyncio
import random
import re
import shutil
from contextlib import contextmanager
from functools import partial
from unittest import mock
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from roundledger.cli.orders import query_cluster, submit_and_report
from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.network.http_transport import HttpTransport
from roundledger.network.tls import ServerTrust
from roundledger.owner.ordering.orders import fetch_orders
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.requests import issue_orders
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.parent import ParentRun
from roundledger.owner.setup.settings import (
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.owner.succession import handover
from roundledger.owner.succession.inheritance import InheritedParticipant, write_inheritance
from roundledger.owner.takedown import ancestors as parent_exclusions
from roundledger.owner.takedown.planner import TakedownPlanner, build_exclusion
from roundledger.protocol.api.browsing import LIST_DISPUTES, LIST_PARTICIPANTS
from roundledger.protocol.api.reads import READ_ENTRIES, EntriesRead
from roundledger.protocol.encoding import decode
from roundledger.protocol.entries import ApplyOrder, Entry
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.orders import Probation, Withdraw
from roundledger.protocol.replies import InvalidRequestError, NotFoundError, UnavailableError
from roundledger.protocol.takedowns import ChunkRange, RoundReaders
from roundledger.server.aggregator.settings import AggregatorSettings, ArchiveSettings
from roundledger.server.config import NodeSettings
from roundledger.storage.local_files import read_file
from roundledger.storage.settings_files import read_settings
from roundledger.verify.evidence.ancestry import AncestorSources, fetch_ancestry
from tests.support.commands import (
    create_small_run,
    list_orders,
    run_command,
    run_failing,
    run_json,
    start_cluster,
    start_command,
    wait_for_status,
)
from tests.support.runs import derive_key

TEXT = random.Random(0).randbytes(20_000).hex()
DOCUMENT = TEXT[9000:9100]
# It covers a whole chunk at any offset.
LICENSE = random.Random(1).randbytes(4500).hex()
# The second footer ends 220 bytes into a chunk, which recurs without the second document.
FOOTER = LICENSE[:350]
FOOTER_TEXT = FOOTER.join((TEXT[:10_000], TEXT[10_000:20_000], TEXT[20_000:]))
SHARED_TEXT = TEXT[:10_000] + LICENSE + TEXT[10_000:30_000] + LICENSE + TEXT[30_000:]


def edit_run_file(directory, **values):
    text = (directory / "run.toml").read_text()
    for name, value in values.items():
        text = re.sub(rf"^#?{name} =.*$", f"{name} = {value}", text, count=1, flags=re.MULTILINE)
    (directory / "run.toml").write_text(text)


@pytest.fixture
def old(tmp_path, request):
    """A paused run whose rounds, at least two, are all final."""
    path = tmp_path / "old"
    (tmp_path / "text").write_text(getattr(request, "param", TEXT))
    training = TrainingSettings(
        "synthetic", str(tmp_path / "text"), program_settings={"parameter_count": 64}
    )
    rounds = RoundSettings(round_seconds=0.3, window_seconds=0.1, audit_timeout_seconds=30)
    cluster = ClusterSettings(replica_count=1, beacon_length=4096)
    create_run(path, RunSettings(training=training, rounds=rounds, cluster=cluster))
    with start_cluster(path):
        join = ("join", run_command("invite", path).stdout, "--state-directory", tmp_path / "host")
        with start_command(tmp_path / "host.log", *join):
            wait_for_status(path, lambda status: status["final_round"] >= 2)
            run_json("pause", path)
            wait_for_status(path, lambda status: not status["non_final_round_count"])
        yield path


@pytest.fixture
def new(tmp_path):
    return tmp_path / "new"


def assert_refused_before_the_end(old, new, message):
    assert message in run_failing("hand-over", old, new)
    assert not run_json("status", old)["is_run_complete"]


@contextmanager
def issue_after_the_end(old, action):
    """Log `action` between the order of `hand-over` and the creation of the successor."""
    original = handover.issue_actions

    async def issue_both(*arguments):
        await original(*arguments)
        await issue_orders(Owner(old), [action])

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(handover, "issue_actions", issue_both)
        yield


def test_refusals_precede_the_end_of_the_old_run(old, new, monkeypatch):
    with monkeypatch.context() as patch:
        error = ConfigurationError("the plug-in varies")
        patch.setattr("roundledger.owner.setup.unsigned_run.verify_plugin", Mock(side_effect=error))
        assert_refused_before_the_end(old, new, "the plug-in varies")

    with monkeypatch.context() as patch:
        patch.setattr("roundledger.owner.succession.inheritance.MAX_INHERITED_KEYS", 0)
        assert_refused_before_the_end(old, new, "a successor inherits at most 0")

    original_call = Session.call_replica

    async def report_dispute(session, endpoint, request, **options):
        if endpoint is LIST_DISPUTES:
            return Mock(
                disputes=[Mock(header=Mock(slot=Mock(round_number=1)))], first_recheck_round=None
            )
        return await original_call(session, endpoint, request, **options)

    with monkeypatch.context() as patch:
        patch.setattr(Session, "call_replica", report_dispute)
        assert_refused_before_the_end(old, new, "challenge of the final round 1 is open")

    edit_run_file(new, decay_start=1, decay_end=2)
    assert_refused_before_the_end(old, new, "learning rate 0")
    edit_run_file(new, decay_end=1000)

    async def report_more_steps_than_rounds(session, endpoint, request, **options):
        reply = await original_call(session, endpoint, request, **options)
        if training := getattr(reply, "training", None):
            return replace(reply, training=replace(training, step_count=1000))
        return reply

    with monkeypatch.context() as patch:
        patch.setattr(Session, "call_replica", report_more_steps_than_rounds)
        assert_refused_before_the_end(old, new, "learning rate 0")

    next_round = run_json("status", old)["final_round"] + 1
    run_json("withdraw", old, f"{next_round}-", "--reason", "bad rate")
    assert_refused_before_the_end(old, new, "bad rate")


@pytest.mark.parametrize("is_after_the_end", [False, True])
def test_an_earlier_round_is_handed_over_only_after_later_disputes(
    old, new, monkeypatch, is_after_the_end
):
    """The verdict can convict a key that the successor would inherit."""
    original_call, dispute_counts = Session.call_replica, [1, 1, 1]
    dispute = Mock(header=Mock(slot=Mock(round_number=2)))

    async def report_dispute(session, endpoint, request, **options):
        assert not (endpoint is LIST_PARTICIPANTS and dispute_counts)
        is_open = endpoint is LIST_DISPUTES and dispute_counts
        if is_open and (await Reader(session).fetch_status()).is_run_complete == is_after_the_end:
            return Mock(disputes=[dispute] * dispute_counts.pop(), first_recheck_round=None)
        return await original_call(session, endpoint, request, **options)

    monkeypatch.setattr(Session, "call_replica", report_dispute)
    result = run_command("hand-over", old, new, "--round", 1)
    assert result.returncode == (0 if is_after_the_end else 1)
    assert "round 2" in result.stderr


def test_hand_over_that_is_refused_after_the_end_can_be_completed(old, new):
    with issue_after_the_end(old, Withdraw(2, None, "bad rate", 1, None)):
        result = run_command("hand-over", old, new)
    assert result.returncode == 1 and "--round" in result.stderr
    manifest = run_json("hand-over", old, new, "--round", 1)["manifest"]
    assert (manifest["parent"]["round_number"], manifest["initial_step_count"]) == (1, 0)


def test_exclusion_during_the_hand_over_reaches_the_successor(old, new, tmp_path):
    exclusion = build_exclusion(Owner(old).run.manifest.recipe, (ChunkRange(2, 3),))
    with issue_after_the_end(old, exclusion):
        assert "excluded data" in run_command("hand-over", old, new).stderr
    (tmp_path / "text").write_text("A new first line.\n" + TEXT)
    assert "excluded data" in run_failing("hand-over", old, new)
    (tmp_path / "text").write_text(TEXT.replace(DOCUMENT, ""))
    run_json("hand-over", old, new)


def test_successor_has_the_terms_of_the_ledger(old, new):
    edit_run_file(old, peak_rate=0.5, audit_rate=0.25, round_seconds=7)
    for name in ("schedule", "audit-policy", "timing"):
        run_json("amend", name, old)
    edit_run_file(old, peak_rate=0.1, audit_rate=0.1, round_seconds=1, history_bound=9)
    run_json("hand-over", old, new, "--draft")
    edit_run_file(old, peak_rate=0.75, history_bound=16)
    run_json("amend", "schedule", old)
    assert_refused_before_the_end(old, new, "peak_rate was amended from 0.5 to 0.75")
    edit_run_file(new, peak_rate=0.75)
    run_json("hand-over", old, new)
    policy, recipe = Owner(new).run.manifest.policy, Owner(new).run.manifest.recipe
    assert (policy.round_ms, policy.move_timeout_ms, policy.history_bound) == (7000, 14_000, 16)
    assert (policy.audit.sample_ppm, recipe.schedules[0].peak_ppm) == (250_000, 750_000)


def test_successor_inherits_probations_and_unclaimed_invites(old, new, monkeypatch):
    owner = Owner(old)
    unclaimed = [
        InheritedParticipant(item.invite.body, derive_key(f"absent-{index}").public_key, index)
        for index, item in enumerate(owner.create_invitations(3))
    ]
    run_json("revoke", old, 2)
    write_inheritance(owner.directory, owner.run, owner.key, unclaimed)
    original_call = Session.call_replica

    async def report_probation(session, endpoint, request, **options):
        reply = await original_call(session, endpoint, request, **options)
        if endpoint is LIST_PARTICIPANTS:
            items = [replace(item, probation_count=30) for item in reply.participants]
            return replace(reply, participants=items)
        return reply

    monkeypatch.setattr(Session, "call_replica", report_probation)
    run_json("hand-over", old, new)
    invites = Owner(new).directory.get_node_directory("replica-0").read_inherited_invites()
    actions = {
        index: item.probation_order and item.probation_order.body.action
        for index, item in invites.items()
    }
    assert actions == {0: Probation(0, 30), 1: None, 3: Probation(3, 2)}
    (new / "nodes" / "replica-0" / "keys" / "invites.bin").unlink()
    with start_cluster(new):
        run_json("pause", new)
        assert len(list_orders(new)) == 5
        orders = query_cluster(Owner(new).directory, partial(fetch_orders, run=Owner(new).run))
    assert [order.body.action for order in orders[:2]] == [actions[0], actions[3]]


def test_continuation_refuses_erased_data(old, new, tmp_path):
    url, key = Owner(old).directory.read_urls().urls["replica-0"], Owner(old).key.public_key.hex()
    run_json("fetch", url, "--owner-key", key, "--output", tmp_path / "checkpoint")
    run_json("data", "exclude", old, "--bytes", "9000-9099")
    run_json("data", "remove", old)
    (tmp_path / "text").write_text("A new first line.\n" + TEXT)
    options = ("--from", tmp_path / "checkpoint", "--owner-key", key, "--parent-url", url)
    arguments = ("init", new, *options, "--text", tmp_path / "text")
    assert "excluded data" in run_failing(*arguments)
    (tmp_path / "text").write_text(TEXT.replace(DOCUMENT, ""))
    run_json(*arguments)


def test_continuation_refuses_a_download_with_a_withdrawn_ancestor(old, new, tmp_path):
    run_json("hand-over", old, new)
    key = ("--owner-key", Owner(old).key.public_key.hex())
    with start_cluster(new) as cluster:
        join = ("join", run_command("invite", new).stdout, "--state-directory", tmp_path / "host")
        with start_command(tmp_path / "next-host.log", *join):
            wait_for_status(new, lambda status: status["final_round"])
        run_json("withdraw", old, "1-", "--reason", "poisoned")
        url = cluster["node_urls"]["replica-0"]
        run_command("fetch", url, *key, "--allow-advisory", "--output", tmp_path / "checkpoint")
    options = ("--from", tmp_path / "checkpoint", *key, "--text", tmp_path / "text")
    assert "poisoned" in run_failing("init", tmp_path / "third", *options)


def test_erased_data_is_recognized_without_its_neighbours(old, new, tmp_path):
    run_json("data", "exclude", old, "--bytes", "9000-30000")
    run_json("data", "remove", old)
    (tmp_path / "text").write_text(TEXT[:9000] + TEXT[15_001:22_000] + TEXT[30_001:])
    assert_refused_before_the_end(old, new, "excluded data")
    (tmp_path / "text").write_text(TEXT[:9000] + TEXT[30_001:])
    run_json("hand-over", old, new)
    run_json("data", "exclude", old, "--bytes", "0-9", "--output", tmp_path / "order")
    assert "exclude the data there too" in run_command("submit", old, tmp_path / "order").stderr


def test_an_exclusion_can_be_signed_offline(tmp_path):
    create_run(tmp_path, RunSettings(training=TrainingSettings("synthetic")), text=TEXT.encode())
    run_json("data", "exclude", tmp_path, "--bytes", "0-9", "--output", tmp_path / "order")


def test_an_erased_document_does_not_stop_the_exclusion_of_others(old, tmp_path):
    (tmp_path / "erased").write_text(DOCUMENT)
    (tmp_path / "other").write_text(TEXT[30_000:30_100])
    documents = ("--document", tmp_path / "erased", "--document", tmp_path / "other")
    run_json("data", "exclude", old, *documents[:2])
    run_json("data", "remove", old)
    result = run_command("data", "exclude", old, *documents)
    assert result.returncode == 0 and f"Not found: document 1 of {documents[1]}" in result.stderr


def test_the_exclusions_of_a_grandparent_still_hold(old, new, tmp_path):
    run_json("data", "exclude", old, "--bytes", "9000-9099")
    (tmp_path / "text").write_text(TEXT.replace(DOCUMENT, ""))
    run_json("hand-over", old, new)
    (tmp_path / "text").write_text(TEXT)
    with start_cluster(new):
        assert_refused_before_the_end(new, tmp_path / "third", "excluded data")


def sign_and_discard_exclusion(path, byte_range, output):
    earlier_paths = set(path.glob("owner/excluded-*.bin"))
    run_json("data", "exclude", path, "--bytes", byte_range, "--output", output)
    (record_path,) = set(path.glob("owner/excluded-*.bin")) - earlier_paths
    run_json("data", "discard", record_path)


def fetch_parent(path, output, *options):
    """Return the options of `init` that continue its latest checkpoint."""
    owner = Owner(path)
    url, key = owner.directory.read_urls().urls["replica-0"], owner.key.public_key.hex()
    run_json("fetch", url, "--owner-key", key, "--output", output, *options)
    return "--from", output, "--owner-key", key, "--text", output.parent / "text"


@pytest.mark.parametrize(("byte_count", "is_removed"), [(12, True), (100, False), (100, True)])
def test_a_document_is_recognized_among_other_text(old, new, tmp_path, byte_count, is_removed):
    options = *fetch_parent(old, tmp_path / "checkpoint"), "--parent-directory", old
    (tmp_path / "document").write_text(document := DOCUMENT[:byte_count])
    run_json("data", "exclude", old, "--document", tmp_path / "document")
    run_json("data", "exclude", old, "--bytes", "20000-20099")
    if is_removed:
        run_json("data", "remove", old)
    # An order that was never submitted excludes nothing once its record is discarded.
    sign_and_discard_exclusion(old, "100-199", tmp_path / "order")
    for copy in (document, TEXT[20_000:20_100]):
        (tmp_path / "text").write_text(f"{TEXT[:8000]} {copy} {TEXT[30_000:]}")
        assert_refused_before_the_end(old, new, "excluded data")
        assert "excluded data" in run_failing("init", tmp_path / "next", *options)
    (tmp_path / "text").write_text(TEXT.replace(document, "").replace(TEXT[20_000:20_100], ""))
    run_json("init", tmp_path / "next", *options)
    run_json("hand-over", old, new)
    (tmp_path / "text").write_text(f"{TEXT[:8000]} {document} {TEXT[30_000:]}")
    with start_cluster(new):
        assert_refused_before_the_end(new, tmp_path / "third", "excluded data")


def test_continuation_asks_the_source_of_its_checkpoint(old, new, tmp_path, monkeypatch):
    before = fetch_parent(old, tmp_path / "before")
    run_json("data", "exclude", old, "--bytes", "9000-9099")
    after = fetch_parent(old, tmp_path / "after")
    assert "would publish and train on" in run_failing("init", new, *before)

    monkeypatch.setattr(Session, "select_replica", Mock(side_effect=UnavailableError("stopped")))
    assert "no replica lists that data now" in run_failing("init", new, *after)
    for path, options in ((new, before), (tmp_path / "next", (*after, "--skip-exclusions"))):
        result = run_command("init", path, *options)
        assert result.returncode == 0 and "Not checked: the data that run" in result.stderr


def test_continuation_asks_the_grandparent(old, new, tmp_path):
    run_json("hand-over", old, new)
    run_json("data", "exclude", old, "--bytes", "9000-9099", "--skip-related-runs")
    with start_cluster(new):
        join = ("join", run_command("invite", new).stdout, "--state-directory", tmp_path / "host")
        with start_command(tmp_path / "next-host.log", *join):
            wait_for_status(new, lambda status: status["final_round"])
        options = fetch_parent(new, tmp_path / "checkpoint")
        assert "excluded data" in run_failing("init", tmp_path / "third", *options)


def test_a_document_that_an_earlier_release_erased_can_be_recorded(old, new, tmp_path):
    (tmp_path / "document").write_text(DOCUMENT)
    run_json("data", "exclude", old, "--bytes", "8192-12287")
    run_json("data", "remove", old)
    arguments = (old, "--document", tmp_path / "document")
    for command in ("rounds", "exclude"):
        result = run_command("data", command, *arguments)
        assert result.returncode == 1 and "not in the dataset" in result.stderr
    (tmp_path / "text").write_text(f"{TEXT[:8800]}one more line{TEXT[8800:]}")
    assert_refused_before_the_end(old, new, "excluded data")


def test_the_mirror_of_every_ancestor_is_checked(old, new, tmp_path, monkeypatch):
    run_json("hand-over", old, new)
    checked = []
    monkeypatch.setattr(ParentRun, "check_mirror", lambda run, _: checked.append(run.manifest))
    with start_cluster(new):
        join = ("join", run_command("invite", new).stdout, "--state-directory", tmp_path / "host")
        with start_command(tmp_path / "next-host.log", *join):
            wait_for_status(new, lambda status: status["final_round"])
            run_json("hand-over", new, tmp_path / "third")
        options = fetch_parent(new, tmp_path / "checkpoint", "--round", 1)
        run_json("init", tmp_path / "next", *options)
    assert checked == [Owner(path).run.manifest for path in (new, old)] * 2


def test_an_exclusion_in_a_successor_names_the_parent(old, new):
    run_json("hand-over", old, new)
    with start_cluster(new):
        result = run_command("data", "exclude", new, "--bytes", "0-9")
    assert result.returncode == 0 and Owner(old).run.run_id.hex() in result.stderr


def test_invites_of_another_run_are_ignored(tmp_path):
    earlier, owner = (create_small_run(tmp_path / name, replica_count=1) for name in "ab")
    [invitation] = earlier.create_invitations(1)
    participant = InheritedParticipant(invitation.invite.body, derive_key("host").public_key, 3)
    write_inheritance(earlier.directory, earlier.run, earlier.key, [participant])
    shutil.copy(
        tmp_path / "a/nodes/replica-0/keys/invites.bin", tmp_path / "b/nodes/replica-0/keys"
    )
    with start_cluster(tmp_path / "b"):
        invite = run_command("invite", tmp_path / "b").stdout
        with start_command(
            tmp_path / "host.log", "join", invite, "--state-directory", tmp_path / "host"
        ):
            wait_for_status(tmp_path / "b", lambda status: status["head_round"])
        page = query_cluster(
            owner.directory, lambda session: session.call_replica(READ_ENTRIES, EntriesRead(1))
        )
    assert not any(
        isinstance(decode(data, Entry).command, ApplyOrder) for data in page.entries if data
    )


def test_replay_ignores_the_withdrawal_of_later_rounds(old, tmp_path):
    url, key = Owner(old).directory.read_urls().urls["replica-0"], Owner(old).key.public_key.hex()
    run_json("withdraw", old, "2-", "--reason", "bad rate")
    for round_number, exit_status in ((1, 0), (2, 3)):
        options = "--url", url, "--owner-key", key, "--round", round_number
        assert run_command("export", tmp_path / "export", *options).returncode == exit_status
        assert run_command("replay", tmp_path / "export").returncode == exit_status


@pytest.mark.parametrize("old", [SHARED_TEXT], indirect=True, ids=["shared"])
@pytest.mark.parametrize("is_removed", [False, True])
def test_text_that_other_documents_share_refuses_no_successor(old, new, tmp_path, is_removed):
    options = *fetch_parent(old, tmp_path / "checkpoint"), "--parent-directory", old
    (tmp_path / "document").write_text(document := TEXT[20_000:30_000] + LICENSE)
    run_json("data", "exclude", old, "--document", tmp_path / "document")
    if is_removed:
        run_json("data", "remove", old)
    (tmp_path / "text").write_text(SHARED_TEXT.replace(document, document[1:]))
    assert_refused_before_the_end(old, new, "excluded data")
    assert "excluded data" in run_failing("init", tmp_path / "next", *options)
    (tmp_path / "text").write_text(SHARED_TEXT.replace(document, ""))
    run_json("init", tmp_path / "next", *options)
    run_json("hand-over", old, new)
    with start_cluster(new):
        assert_refused_before_the_end(new, tmp_path / "third", "no final round")


@pytest.mark.parametrize("old", [SHARED_TEXT], indirect=True, ids=["shared"])
def test_shared_text_of_an_ancestor_refuses_no_later_successor(old, new, tmp_path, monkeypatch):
    (tmp_path / "document").write_text(TEXT[20_000:30_000] + LICENSE)
    run_json("data", "exclude", old, "--document", tmp_path / "document")
    (tmp_path / "text").write_text(TEXT[:10_000])
    run_json("hand-over", old, new)
    with start_cluster(new):
        (tmp_path / "text").write_text(TEXT[:10_000] + LICENSE)
        assert_refused_before_the_end(new, tmp_path / "third", "no final round")
        monkeypatch.setattr(
            "roundledger.verify.evidence.ancestry._fetch_parent", AsyncMock(return_value=None)
        )
        command = "hand-over", new, tmp_path / "third", "--skip-ancestors"
        assert "excluded data" in run_command(*command).stderr.splitlines()[-1]
        *notes, error = run_command(*command, "--skip-exclusions").stderr.splitlines()
        assert "no final round" in error and "Ignored because of --skip-exclusions" in "".join(
            notes
        )
        (tmp_path / "text").write_text(SHARED_TEXT)
        assert "excluded data" in run_command(*command, "--skip-exclusions").stderr.splitlines()[-1]


def test_a_long_named_range_is_never_ignored(old, new, tmp_path):
    options = *fetch_parent(old, tmp_path / "checkpoint"), "--parent-directory", old
    run_json("data", "exclude", old, "--bytes", "9000-19999")
    run_json("data", "remove", old)
    (tmp_path / "text").write_text(TEXT[1:])
    assert "excluded data" in run_failing("init", tmp_path / "next", *options, "--skip-exclusions")
    assert "excluded data" in run_failing("hand-over", old, new, "--skip-exclusions")


def test_hand_over_names_missing_document_hashes(old, new, tmp_path, monkeypatch):
    # Earlier releases stored no hashes on the aggregators.
    monkeypatch.setattr(
        "roundledger.owner.takedown.sealed_fingerprints.upload_records", AsyncMock()
    )
    run_json("data", "exclude", old, "--bytes", "9000-9099")
    (tmp_path / "text").write_text(TEXT[20_000:])
    assert "lacks their hashes" not in run_command("hand-over", old, new).stderr
    next(old.glob("owner/excluded-*.bin")).unlink()
    assert "lacks their hashes" in run_command("hand-over", old, tmp_path / "other").stderr


@pytest.mark.parametrize("is_offline", [False, True])
def test_a_named_range_is_refused_without_the_parents_servers(
    old, new, tmp_path, monkeypatch, is_offline
):
    options = *fetch_parent(old, tmp_path / "checkpoint"), "--parent-directory", old
    output = ("--output", tmp_path / "order") if is_offline else ()
    run_json("data", "exclude", old, "--bytes", "9000-9099", *output)
    monkeypatch.setattr(Session, "select_replica", Mock(side_effect=UnavailableError("stopped")))
    assert "excluded data" in run_failing("init", new, *options, "--skip-exclusions")


def test_draft_has_the_current_machines_and_node_settings(old, new):
    edit_run_file(old, machines='["127.0.0.2"]', referee_machines='["127.0.0.3"]')
    run_json("amend", "add-referee", old, "--machine", "127.0.0.4", "--port", 1)
    run_json("amend", "remove-referee", old, "referee-0")
    node = Owner(old).directory.get_node_directory("aggregator-0")
    config = node.read_config()
    table = replace(config.settings.aggregator, retention_rounds=77)
    node.write_config(replace(config, settings=replace(config.settings, aggregator=table)))
    run_json("hand-over", old, new, "--draft")
    draft = read_settings(new / "run.toml", RunSettings)
    assert draft.cluster.machines == ("127.0.0.1",)
    assert draft.cluster.referee_machines == ("127.0.0.4",)
    assert draft.nodes.aggregator.retention_rounds == 77


def test_a_repeated_exclusion_signs_only_new_ranges(old):
    run_json("data", "exclude", old, "--bytes", "9000-9099")
    assert run_json("data", "exclude", old, "--bytes", "9000-9099")["orders"] == []
    run_json("data", "exclude", old, "--bytes", "9000-9099", "--bytes", "0-9")
    owner = Owner(old)
    last_order = query_cluster(owner.directory, partial(fetch_orders, run=owner.run))[-1]
    assert last_order.body.action.ranges == (ChunkRange(0, 1),)


def test_reading_rounds_include_the_erased_part_of_a_document(old, tmp_path):
    def list_reports():
        return [run_json("data", "rounds", old, "--document", tmp_path / name) for name in "abc"]

    for name, text in zip(
        "abc", (TEXT[8000:9000], TEXT[16_000:17_000], TEXT[8000:8192]), strict=True
    ):
        (tmp_path / name).write_text(text)
    expected = list_reports()
    run_json("data", "exclude", old, "--bytes", "9000-15999")
    run_json("data", "remove", old)
    assert list_reports() == expected


def test_hand_over_refuses_the_certificates_that_its_parent_revoked(old, new, monkeypatch):
    Owner(old).directory.revoke_certificates(revoked := {("replica-0", 1)})
    run_json("hand-over", old, new)
    Owner(new).directory.revoke_certificates({("replica-0", 2)})
    connect = Mock(wraps=parent_exclusions.connect_run)
    monkeypatch.setattr(parent_exclusions, "connect_run", connect)
    with start_cluster(new):
        assert_refused_before_the_end(new, new.with_name("third"), "no final round")
    assert [call.kwargs["revoked"] for call in connect.call_args_list] == [revoked]


def test_hand_over_asks_the_ancestors_for_exclusions(old, new, tmp_path):
    (tmp_path / "text").write_text(TEXT[20_000:])
    run_json("hand-over", old, new)
    (tmp_path / "document").write_text(DOCUMENT)
    run_json("data", "exclude", old, "--document", tmp_path / "document", "--skip-related-runs")
    with start_cluster(new):
        (tmp_path / "text").write_text(TEXT)
        assert_refused_before_the_end(new, tmp_path / "third", "excluded data")
        run_command("data", "exclude", new, "--document", tmp_path / "document")
        (tmp_path / "text").write_text(DOCUMENT + TEXT[20_000:])
        assert_refused_before_the_end(new, tmp_path / "third", "excluded data")


def test_continuation_names_an_ancestor_without_a_certificate(old, new, tmp_path, monkeypatch):
    run_json("hand-over", old, new)
    monkeypatch.setattr(
        "roundledger.verify.evidence.ancestry._fetch_parent", AsyncMock(return_value=None)
    )
    with start_cluster(new):
        join = ("join", run_command("invite", new).stdout, "--state-directory", tmp_path / "host")
        with start_command(tmp_path / "next-host.log", *join):
            wait_for_status(new, lambda status: status["final_round"])
        options = fetch_parent(new, tmp_path / "checkpoint", "--skip-ancestors")
        result = run_command("init", tmp_path / "next", *options)
    assert result.returncode == 0 and Owner(old).run.run_id.hex() in result.stderr


@pytest.mark.parametrize("old", [FOOTER_TEXT], indirect=True, ids=["footers"])
@pytest.mark.parametrize("is_removed", [False, True])
def test_a_shared_footer_before_a_neighbour_refuses_no_successor(old, new, tmp_path, is_removed):
    options = fetch_parent(old, tmp_path / "checkpoint")
    (tmp_path / "document").write_text(document := TEXT[10_000:20_000] + FOOTER)
    run_json("data", "exclude", old, "--document", tmp_path / "document")
    if is_removed:
        run_json("data", "remove", old)
    (tmp_path / "text").write_text(FOOTER_TEXT.replace(document, ""))
    run_json("init", tmp_path / "owned", *options, "--parent-directory", old)
    assert "excluded data" in run_failing("init", tmp_path / "foreign", *options)
    run_json("init", tmp_path / "foreign", *options, "--skip-exclusions")
    run_json("hand-over", old, new)
    with start_cluster(new):
        assert_refused_before_the_end(new, tmp_path / "third", "no final round")


def test_continuation_refuses_the_certificates_that_its_parent_revoked(
    old, new, tmp_path, monkeypatch
):
    options = *fetch_parent(old, tmp_path / "checkpoint"), "--parent-directory", old
    Owner(old).directory.revoke_certificates(revoked := {("replica-0", 1)})
    create_trust = Mock(wraps=ServerTrust)
    monkeypatch.setattr("roundledger.client.calls.connection.ServerTrust", create_trust)
    run_json("init", new, *options)
    assert [call.args[2:] for call in create_trust.call_args_list] == [(revoked,)]


@pytest.mark.parametrize("old", [TEXT + DOCUMENT], indirect=True, ids=["two-copies"])
def test_a_named_range_is_refused_although_the_parent_has_another_copy(old, new, tmp_path):
    options = *fetch_parent(old, tmp_path / "checkpoint"), "--parent-directory", old
    run_json("data", "exclude", old, "--bytes", "9000-9099")
    (tmp_path / "text").write_text(TEXT[20_000:] + DOCUMENT)
    assert_refused_before_the_end(old, new, "excluded data")
    assert "excluded data" in run_failing("init", tmp_path / "next", *options, "--skip-exclusions")


@pytest.mark.parametrize("old", [SHARED_TEXT], indirect=True, ids=["shared"])
def test_shared_text_can_be_accepted_without_the_parents_servers(old, new, tmp_path, monkeypatch):
    options = *fetch_parent(old, tmp_path / "checkpoint"), "--parent-directory", old
    (tmp_path / "document").write_text(document := TEXT[20_000:30_000] + LICENSE)
    run_json("data", "exclude", old, "--document", tmp_path / "document")
    run_json("data", "remove", old)
    monkeypatch.setattr(Session, "select_replica", Mock(side_effect=UnavailableError("stopped")))
    assert "excluded data" in run_failing("init", new, *options, "--skip-exclusions")
    (tmp_path / "text").write_text(SHARED_TEXT.replace(document, ""))
    run_json("init", new, *options, "--skip-exclusions")


def test_successor_gets_the_secret_key_file_of_the_archive(old, new, tmp_path):
    node, name = Owner(old).directory.get_node_directory("aggregator-0"), "keys/archive.secret"
    aggregator = AggregatorSettings(archive=ArchiveSettings("https://s3.invalid", "b", "id", name))
    node.write_config(replace(node.read_config(), settings=NodeSettings(aggregator=aggregator)))
    result = run_command("hand-over", old, tmp_path / "without")
    assert result.returncode == 0 and f"aggregator-0 needs {name}" in result.stderr
    (node.path / name).write_text("secret")
    run_json("hand-over", old, new)
    assert read_file(new / "nodes/aggregator-0" / name, 100, is_secret=True) == b"secret"
    run_json("hand-over", old, other := tmp_path / "other", "--draft")
    edit_run_file(other, access_key_id='"other"')
    assert f"aggregator-0 needs {name}" in run_command("hand-over", old, other).stderr


def test_an_ancestor_on_a_slow_link_is_checked(old, new, tmp_path, monkeypatch):
    url, key = Owner(old).directory.read_urls().urls["replica-0"], Owner(old).key.public_key.hex()
    run_json("fetch", url, "--owner-key", key, "--output", tmp_path / "checkpoint")
    run_json("hand-over", old, new)
    run_json("data", "exclude", old, "--bytes", "9000-9099", "--skip-related-runs")
    original_call = HttpTransport.call

    async def call_over_slow_link(*arguments, timeout_ms):
        if timeout_ms < 5000:
            raise UnavailableError("no reply")
        return await original_call(*arguments, timeout_ms=timeout_ms)

    monkeypatch.setattr(HttpTransport, "call", call_over_slow_link)
    options = ("--from", tmp_path / "checkpoint", "--owner-key", key, "--text", tmp_path / "text")
    result = run_command("init", tmp_path / "third", *options)
    run_json("withdraw", old, "1-", "--reason", "poisoned")
    ancestry = asyncio.run(fetch_ancestry(Owner(new).run.manifest, AncestorSources()))
    assert (ancestry.has_advisory, result.returncode) == (True, 1)
    assert "excluded data" in result.stderr


def test_a_refused_exclusion_refuses_no_continuation(old, new, tmp_path):
    url, key = Owner(old).directory.read_urls().urls["replica-0"], Owner(old).key.public_key.hex()
    run_json("fetch", url, "--owner-key", key, "--output", tmp_path / "checkpoint")
    assert run_command("data", "exclude", old, "--bytes", f"0-{len(TEXT) - 1}").returncode == 1
    options = ("--from", tmp_path / "checkpoint", "--owner-key", key, "--parent-directory", old)
    run_json("init", new, *options, "--text", tmp_path / "text")


def test_a_withdrawal_recommends_no_missing_or_withdrawn_round(old):
    run_json("withdraw", old, 2, "--reason", "bad", "--recommend-round", 1)
    for round_number, message in ((2, "is withdrawn"), (9999, "is not committed")):
        options = ("--reason", "bad", "--recommend-round", round_number)
        assert message in run_failing("withdraw", old, 1, *options)


def test_a_saved_removal_is_refused_once_a_reader_cannot_be_replayed(old, tmp_path, monkeypatch):
    readers = AsyncMock(return_value=[RoundReaders(1, (0,))])
    monkeypatch.setattr(TakedownPlanner, "list_readers", readers)
    run_json("data", "exclude", old, "--bytes", "9000-9099")
    run_json("data", "remove", old, "--output", tmp_path / "order")
    lose_updates = mock.patch.object(
        TakedownPlanner, "_probe_blocks", side_effect=NotFoundError("lost")
    )
    with lose_updates:
        assert "neither the updates" in run_failing("submit", old, tmp_path / "order")
    run_json("submit", old, tmp_path / "order")
    with lose_updates:
        run_json("submit", old, tmp_path / "order")


def test_a_refused_exclusion_keeps_the_hashes_of_a_concurrent_one(old):
    arguments = ("data", "exclude", old, "--bytes", "9000-9099")

    def supersede_order(*_):
        with mock.patch("roundledger.cli.takedowns.submit_and_report", submit_and_report):
            run_json(*arguments)
        raise InvalidRequestError("superseded")

    with mock.patch("roundledger.cli.takedowns.submit_and_report", supersede_order):
        assert "superseded" in run_command(*arguments).stderr
    assert any(old.glob("owner/excluded-*.bin"))


def test_submit_checks_the_recommended_round_of_a_new_withdrawal(old, tmp_path):
    for number in (1, 9999):
        options = ("--recommend-round", number, "--output", tmp_path / str(number))
        run_json("withdraw", old, 2, "--reason", "bad", *options)
    assert "is not committed" in run_failing("submit", old, tmp_path / "9999")
    run_json("submit", old, tmp_path / "1")
    run_json("withdraw", old, 1, "--reason", "bad")
    run_json("submit", old, tmp_path / "1")


def test_a_discarded_exclusion_file_refuses_no_continuation(old, new, tmp_path):
    url, key = Owner(old).directory.read_urls().urls["replica-0"], Owner(old).key.public_key.hex()
    run_json("fetch", url, "--owner-key", key, "--output", tmp_path / "checkpoint")
    sign_and_discard_exclusion(old, "9000-9099", tmp_path / "order")
    options = ("--from", tmp_path / "checkpoint", "--owner-key", key, "--parent-directory", old)
    run_json("init", new, *options, "--text", tmp_path / "text")


def test_an_ancestor_is_asked_although_another_run_has_one_of_its_urls(old, new, monkeypatch):
    options = fetch_parent(old, old.parent / "checkpoint")
    run_json("hand-over", old, new)
    run_json("withdraw", old, "1-", "--reason", "poisoned")
    monkeypatch.setattr(Session, "_order_nodes", lambda session, names, rotation: list(names))
    with start_cluster(new):
        urls = tuple(Owner(path).directory.read_urls().urls["replica-0"] for path in (new, old))
        manifest = replace(Owner(new).run.manifest, parent_urls=urls)
        ancestry = asyncio.run(fetch_ancestry(manifest, AncestorSources()))
        options += "--parent-url", urls[0], "--parent-url", urls[1]
        error = run_failing("init", old.parent / "next", *options)
    assert (ancestry.has_advisory, "poisoned" in error) == (True, True)


def test_a_document_in_an_excluded_chunk_counts_during_the_hand_over(old, new, tmp_path):
    run_json("data", "exclude", old, "--bytes", "9000-9099")
    (tmp_path / "text").write_text(TEXT.replace(DOCUMENT, ""))
    wait_for_checkpoint, results = handover.Predecessor._wait_for_checkpoint, []

    async def exclude_and_wait(*arguments):
        command = "data", "exclude", old, "--bytes", "9200-9299", "--skip-related-runs"
        results.append(await asyncio.to_thread(run_command, *command))
        return await wait_for_checkpoint(*arguments)

    with mock.patch.object(handover.Predecessor, "_wait_for_checkpoint", exclude_and_wait):
        error = run_command("hand-over", old, new).stderr
    assert ("excluded data" in error, "was handed over" in results[0].stderr) == (True, True)


def test_orders_about_participants_say_that_they_do_not_cross_a_hand_over(old, new):
    assert not run_command("revoke", old, 0).stderr
    run_json("hand-over", old, new)
    assert "there too" in run_command("revoke", old, 0).stderr
    assert "new invite" in run_command("reinstate", old, 0).stderr
    with start_cluster(new):
        assert "new invite" in run_command("reinstate", new, 0).stderr
        assert Owner(old).run.run_id.hex() in run_command("hide-name", new, 0).stderr
        (invite_id,) = run_json("invite", new)["invite_ids"]
        for command in ("revoke", "reinstate"):
            assert not run_command(command, new, invite_id).stderr
