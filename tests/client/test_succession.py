"""A volunteer follows any sequence of hand-overs, with nothing but its key files."""

import asyncio
from contextlib import asynccontextmanager
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from roundledger.client import volunteer
from roundledger.client.calls import node_urls
from roundledger.client.enrollment.invitation import Invitation
from roundledger.client.local.state_directory import (
    create_key,
    find_latest_invitation,
    format_directory_name,
    get_key_path,
    list_invitations,
    read_key,
)
from roundledger.client.successors import succession
from roundledger.protocol.api.ownership import CLAIM_INVITE
from roundledger.protocol.certificates import Certificate, Finalization
from roundledger.protocol.closing import ClosingReason, ClosingStatement
from roundledger.protocol.enrollment import InviteHolder
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.history import ChainLink
from roundledger.protocol.manifest import ParentLink, sign_manifest
from roundledger.protocol.orders import HandOver
from roundledger.protocol.replies import InvalidRequestError, UnavailableError, WrongNodeError
from roundledger.storage.local_files import write_record_file
from tests.simulation.loop import SimulatedLoop
from tests.support.runs import build_test_run, derive_seed

KEYED_RUN = build_test_run()
OLD_RUN, INVITE = KEYED_RUN.run, KEYED_RUN.sign_invite(0)
URL_A, URL_B, URL_C = (f"https://{name}.invalid" for name in "abc")
INVITATION = Invitation(
    (URL_A,), OLD_RUN.run_id, OLD_RUN.manifest.owner_key, INVITE, derive_seed("invite", 0)
)


def build_child_run(name, parent_id=OLD_RUN.run_id):
    link = parent_id and ParentLink(parent_id, 1, bytes(32), 0)
    return sign_manifest(replace(OLD_RUN.manifest, name=name, parent=link), KEYED_RUN.owner_key)


def build_unsigned_certificate(run):
    checkpoint, link = run.manifest.initial_checkpoint, ChainLink(1, bytes(32))
    finalization = Finalization(1, checkpoint, bytes(32), 1, 1, 1, 1, link, 0, (), ())
    return Certificate(run.signed_manifest, finalization, ())


FIRST, SECOND = build_child_run("first"), build_child_run("second")


class Servers:
    """Which run answers at each URL, and where the old run's latest hand-over points."""

    def __init__(self, directory):
        self.directory = directory
        self.runs = {URL_A: OLD_RUN, URL_B: FIRST}
        self.handover_url = URL_B
        self.sign_invite = lambda run: KEYED_RUN.owner_key.sign(run.run_id, INVITE.body)
        self.failures = []
        self.training_runs = []
        self.closings = []

    @asynccontextmanager
    async def connect_run(self, urls, owner_key, *, retry_timeout_ms, run_id=None, **options):
        if not (run := self.runs.get(urls[0])):
            await asyncio.sleep((retry_timeout_ms or 10**9) / 1000)
            raise UnavailableError("no reply")
        if run_id not in (None, run.run_id):
            raise WrongNodeError("another run")

        async def select_replica(endpoint, request, **options):
            if endpoint is CLAIM_INVITE:
                return "replica-0", SimpleNamespace(invite=self.sign_invite(run))
            handover = HandOver((self.handover_url,), system_roots=False)
            return "replica-0", Mock(assignment=None, is_convicted=False, handover=handover)

        session = Mock(select_replica=select_replica, pause_count=0, min_hedge_ms=1)
        session.call_replica = AsyncMock(return_value=Mock(closings=self.closings))
        status = SimpleNamespace(is_run_complete=run not in self.training_runs)
        fetch_status = AsyncMock(return_value=status)
        connection = Mock(run=run, session=session, published_urls={}, reached_url="")
        connection.fetch_status, connection.fetch_invited_participant = fetch_status, AsyncMock()
        yield connection

    def follow_successor(self):
        handover = HandOver((URL_B,), system_roots=False)
        follow = succession.follow_successor(
            INVITATION, self.directory, handover, self.failures.append
        )
        return SimulatedLoop().run(asyncio.wait_for(follow, 100))

    def join_run(self, duration_seconds=0, on_start=lambda: None, **options):
        """Return the run that the volunteer joins."""

        async def take_part():
            async with volunteer.join_run(INVITATION, self.directory, **options) as participant:
                on_start()
                await asyncio.sleep(duration_seconds)
                return participant.run_id

        return SimulatedLoop().run(asyncio.wait_for(take_part(), 100))

    def find_latest_run(self):
        return find_latest_invitation(self.directory, INVITATION).run_id


@pytest.fixture
def servers(tmp_path, monkeypatch):
    servers = Servers(tmp_path)
    for module in (succession, volunteer):
        monkeypatch.setattr(module, "connect_run", servers.connect_run)
    monkeypatch.setattr(volunteer, "verify_installed_program", Mock())
    monkeypatch.setattr(volunteer.Participant, "enroll", AsyncMock())
    monkeypatch.setattr(node_urls.UrlFollower, "run", AsyncMock())
    servers.key = create_key(get_key_path(tmp_path, INVITATION))
    return servers


def test_successor_gets_the_same_key(servers):
    assert servers.follow_successor()
    latest = find_latest_invitation(servers.directory, INVITATION)
    assert (latest.run_id, latest.invite) == (FIRST.run_id, servers.sign_invite(FIRST))
    assert read_key(get_key_path(servers.directory, latest)).public_key == servers.key.public_key


def test_following_needs_the_key_and_a_signed_invite(servers, monkeypatch):
    # Only the key that has redeemed this invite can follow.
    body = replace(INVITE.body, holder=InviteHolder(invite_id=bytes(10), participant_index=0))
    invite = KEYED_RUN.owner_key.sign(OLD_RUN.run_id, body)
    monkeypatch.setitem(globals(), "INVITATION", replace(INVITATION, invite=invite))
    create_key(get_key_path(servers.directory, INVITATION))
    servers.sign_invite = lambda run: invite
    with pytest.raises(VerificationError, match="invite signature"):
        servers.follow_successor()
    servers.sign_invite = Mock(side_effect=InvalidRequestError("no invite"))
    assert not servers.follow_successor()
    get_key_path(servers.directory, INVITATION).unlink()
    with pytest.raises(ConfigurationError, match="needs the key"):
        servers.follow_successor()
    assert servers.find_latest_run() == OLD_RUN.run_id


@pytest.mark.parametrize("parent_id", [None, bytes(32)])
def test_another_run_at_the_successor_s_urls_is_reported_and_not_followed(servers, parent_id):
    servers.runs[URL_B] = build_child_run("other", parent_id)
    with pytest.raises(TimeoutError):
        servers.follow_successor()
    assert "not this run's successor" in str(servers.failures[0])
    assert servers.find_latest_run() == OLD_RUN.run_id


def test_waiting_volunteer_follows_a_successor_at_the_old_urls(servers):
    servers.runs = {URL_A: FIRST}
    assert servers.follow_successor()
    assert servers.join_run() == FIRST.run_id


def test_waiting_volunteer_follows_a_repeated_hand_over(servers):
    servers.runs, servers.handover_url = {URL_A: OLD_RUN, URL_C: SECOND}, URL_C
    assert servers.follow_successor() and servers.failures
    assert servers.find_latest_run() == SECOND.run_id


@pytest.mark.parametrize(("url", "has_old_nodes"), [(URL_B, True), (URL_B, False), (URL_C, True)])
def test_start_leaves_a_discarded_successor(servers, url, has_old_nodes):
    servers.follow_successor()
    servers.runs, servers.handover_url = {URL_A: has_old_nodes and OLD_RUN, url: SECOND}, url
    assert servers.join_run() == SECOND.run_id
    assert len(list(servers.directory.glob("*.key"))) == 2


def test_running_volunteer_leaves_a_discarded_successor(servers, monkeypatch):
    monkeypatch.setattr(volunteer, "Participant", create := Mock(return_value=AsyncMock()))

    def discard_successor():
        servers.runs, servers.handover_url = {URL_A: OLD_RUN, URL_C: SECOND}, URL_C
        create.call_args.kwargs["on_event"](volunteer.RequestFailed("no reply"))

    servers.follow_successor()
    with pytest.raises(succession.SuccessorReplacedError):
        servers.join_run(60, discard_successor)
    assert servers.find_latest_run() == SECOND.run_id


@pytest.mark.parametrize("url", [URL_A, URL_B])
def test_running_volunteer_follows_a_successor_at_its_run_s_own_urls(servers, monkeypatch, url):
    monkeypatch.setattr(volunteer, "Participant", create := Mock(return_value=AsyncMock()))

    def replace_run():
        servers.runs = {url: SECOND}
        create.call_args.kwargs["on_event"](volunteer.RequestFailed("another run"))

    if url == URL_B:
        servers.follow_successor()
    with pytest.raises(succession.SuccessorReplacedError):
        servers.join_run(60, replace_run)
    assert servers.find_latest_run() == SECOND.run_id


@pytest.mark.parametrize("later_runs", [{URL_A: OLD_RUN}, {URL_A: OLD_RUN, URL_B: FIRST}, {}])
def test_volunteer_never_returns_to_a_copy_of_a_run_that_was_handed_over(
    servers, monkeypatch, later_runs
):
    """Such a copy serves only reads, or else forks the run."""
    monkeypatch.setattr(volunteer, "Participant", create := Mock(return_value=AsyncMock()))

    def replace_runs():
        servers.runs = later_runs
        create.call_args.kwargs["on_event"](volunteer.RequestFailed("no reply"))

    servers.follow_successor()
    servers.training_runs = [OLD_RUN, FIRST]
    servers.join_run(60, replace_runs)
    assert servers.find_latest_run() == FIRST.run_id


def test_running_volunteer_follows_the_restore_of_a_run_that_was_handed_over(servers, monkeypatch):
    monkeypatch.setattr(volunteer, "Participant", create := Mock(return_value=AsyncMock()))

    def restore_run():
        servers.runs = {URL_A: SECOND}
        create.call_args.kwargs["on_event"](volunteer.RequestFailed("no reply"))

    servers.follow_successor()
    with pytest.raises(succession.SuccessorReplacedError):
        servers.join_run(90, restore_run)
    assert servers.find_latest_run() == SECOND.run_id


def test_wait_for_a_successor_ends_once_a_restore_has_undone_the_hand_over(servers):
    servers.runs, servers.training_runs = {URL_A: OLD_RUN}, [OLD_RUN]
    assert servers.follow_successor()
    assert servers.join_run() == OLD_RUN.run_id


def test_start_follows_a_new_hand_over_of_an_earlier_ancestor(servers):
    servers.follow_successor()
    servers.runs[URL_C] = grandchild = build_child_run("grandchild", FIRST.run_id)
    handover = HandOver((URL_C,), system_roots=False)
    SimulatedLoop().run(succession.follow_successor(INVITATION, servers.directory, handover))
    assert servers.find_latest_run() == grandchild.run_id
    servers.handover_url = "https://d.invalid"
    servers.runs = {URL_A: OLD_RUN, servers.handover_url: SECOND}
    assert servers.join_run() == SECOND.run_id


def test_restored_run_can_be_handed_over_again(servers):
    servers.follow_successor()
    servers.runs, handover = {URL_C: SECOND}, HandOver((URL_C,), system_roots=False)
    follow = succession.follow_successor(
        INVITATION, servers.directory, handover, run_id=OLD_RUN.run_id
    )
    assert SimulatedLoop().run(asyncio.wait_for(follow, 100))
    assert servers.join_run() == SECOND.run_id


def test_start_finds_a_successor_that_has_taken_over_the_old_urls(servers):
    servers.runs = {URL_A: FIRST}
    assert servers.join_run() == FIRST.run_id


def test_key_that_a_restored_run_refuses_learns_that(servers):
    servers.runs = {URL_A: FIRST}
    servers.sign_invite = Mock(side_effect=InvalidRequestError("no participant 0"))
    with pytest.raises(InvalidRequestError, match=r"does not admit this key.*no participant 0"):
        servers.join_run()


def test_start_finds_the_successor_of_an_earlier_run_that_was_restored(servers):
    servers.follow_successor()
    servers.runs = {URL_A: SECOND}
    assert servers.join_run() == SECOND.run_id


@pytest.mark.parametrize("has_followed", [False, True])
def test_start_follows_two_restores_at_the_same_urls(servers, has_followed):
    if has_followed:
        servers.runs = {URL_A: FIRST}
        servers.join_run()
    servers.runs = {URL_A: (grandchild := build_child_run("grandchild", FIRST.run_id))}
    certificate = build_unsigned_certificate(FIRST)
    statement = ClosingStatement(
        certificate=certificate, fully_verified_round=0, reason=ClosingReason.RESTORED
    )
    servers.closings = [KEYED_RUN.owner_key.sign(FIRST.run_id, statement)]
    assert servers.join_run() == grandchild.run_id
    assert len(list_invitations(servers.directory, INVITATION)) == 2 + has_followed


def test_command_starts_again_if_the_plugin_was_replaced_since_its_import(servers, monkeypatch):
    monkeypatch.setattr(volunteer, "has_release_changed", Mock(return_value=True))
    monkeypatch.setattr("sys.stdout", None)  # As after `>&-`.
    monkeypatch.setattr("os.execve", Mock(side_effect=InterruptedError))
    with pytest.raises(InterruptedError):
        servers.join_run(may_restart_process=True)


@pytest.mark.parametrize("failure_count", [0, 3])
def test_hand_over_frees_a_full_state_directory_or_waits(servers, monkeypatch, failure_count):
    (weights_directory := servers.directory / format_directory_name(OLD_RUN.run_id)).mkdir()

    def write_unless_full(*arguments, **options):
        if weights_directory.exists() or len(servers.failures) < failure_count:
            raise ConfigurationError("No space left on device")
        write_record_file(*arguments, **options)

    monkeypatch.setattr(
        "roundledger.client.local.state_directory.write_record_file", write_unless_full
    )
    assert servers.follow_successor()
    assert (servers.find_latest_run(), len(servers.failures)) == (FIRST.run_id, failure_count)


@pytest.mark.parametrize("url", [URL_B, URL_C])
def test_replacement_of_a_successor_waits_for_disk_space(servers, monkeypatch, url):
    servers.follow_successor()
    servers.runs, servers.handover_url = {URL_A: OLD_RUN, url: SECOND}, url
    events = []

    def write_unless_full(*arguments, **options):
        if sum("No space left" in event.message for event in events) < 3:
            raise ConfigurationError("No space left on device")
        write_record_file(*arguments, **options)

    monkeypatch.setattr(
        "roundledger.client.local.state_directory.write_record_file", write_unless_full
    )
    assert servers.join_run(on_event=events.append) == SECOND.run_id
    assert len(list(servers.directory.glob("*.key"))) == 2


def test_start_follows_without_the_old_run_s_release(servers):
    volunteer.verify_installed_program.side_effect = [VerificationError("another release"), None]
    assert servers.join_run() == FIRST.run_id


@pytest.mark.parametrize("content", [None, b"roundledger successor 1\ndamaged"])
def test_key_files_suffice_after_the_old_nodes_have_stopped(servers, content):
    servers.follow_successor()
    (path,) = servers.directory.glob("*.successor")
    original = path.read_bytes()
    path.write_bytes(content) if content else path.unlink()
    del servers.runs[URL_A]
    assert servers.join_run() == FIRST.run_id
    assert path.read_bytes() == original


def test_key_and_a_url_suffice_after_the_old_nodes_have_stopped(servers):
    del servers.runs[URL_A]
    urls_path = get_key_path(servers.directory, INVITATION).with_suffix(".urls")
    node_urls.add_replica_url(urls_path, URL_B)
    assert servers.join_run() == FIRST.run_id


def test_successor_that_release_0_2_0_saved_is_joined(servers):
    key_path = get_key_path(servers.directory, INVITATION)
    invite = servers.sign_invite(FIRST)
    successor = replace(INVITATION, replica_urls=(URL_B,), run_id=FIRST.run_id, invite=invite)
    get_key_path(servers.directory, successor).hardlink_to(key_path)
    write_record_file(key_path.with_suffix(".successor"), "successor", successor, is_secret=True)
    assert servers.join_run() == FIRST.run_id


def test_run_id_selects_a_predecessor(servers):
    servers.follow_successor()
    assert servers.join_run(run_id=OLD_RUN.run_id) == OLD_RUN.run_id
    with pytest.raises(ConfigurationError, match="has not led to"):
        servers.join_run(run_id=SECOND.run_id)


@pytest.mark.parametrize("is_waiting", [False, True])
def test_successor_is_found_at_urls_that_have_moved_since_the_invite(servers, is_waiting):
    urls_path = get_key_path(servers.directory, INVITATION).with_suffix(".urls")
    write_record_file(urls_path, "node-urls", {"replica-0": URL_C})
    servers.runs = {URL_C: FIRST}
    if is_waiting:
        assert servers.follow_successor()
    assert servers.join_run() == FIRST.run_id
