"""An applicant survives restarts, outages and a full state directory."""

import asyncio
from contextlib import asynccontextmanager, suppress
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from roundledger.client.enrollment import applicant_urls, sign_up
from roundledger.client.local import state_directory
from roundledger.protocol.api.admission import ApplyReply
from roundledger.protocol.applications import MachineSummary, Receipt, SignedReceipt
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import PolicyV2
from roundledger.protocol.orders import HandOver
from roundledger.protocol.profiles import Profile
from roundledger.protocol.replies import UnavailableError
from tests.simulation.loop import SimulatedLoop
from tests.support.links import build_link_token
from tests.support.runs import build_test_run

KEYED_RUN = build_test_run(PolicyV2())
RUN = KEYED_RUN.run

LINK_URL, SUCCESSOR_URL = "https://link.invalid", "https://successor.invalid"
TOKEN = replace(build_link_token(KEYED_RUN, 1, is_party=False), replica_urls=(LINK_URL,))


class Replicas:
    def __init__(self, directory):
        self.directory = directory
        # By the URL of each running replica: the URL of its hand-over, or None.
        self.handover_urls = {LINK_URL: None}
        self.is_approved = False
        self.proofs = []
        self.connection_count = 0

    @asynccontextmanager
    async def connect_run(self, urls, owner_key, **options):
        self.connection_count += 1
        assert self.connection_count < 1000
        if urls[0] not in self.handover_urls:
            await asyncio.sleep(15)
            raise UnavailableError("no reply")
        url = self.handover_urls[urls[0]]
        reply = Mock(handover=url and HandOver((url,), system_roots=False))
        yield Mock(
            run=RUN, session=Mock(call_replica=AsyncMock(return_value=reply)), published_urls={}
        )

    async def send_application(self, session, application, proof=None):
        self.proofs.append(proof)
        invite_id = application.form.body.build_invite(TOKEN.owner_key).invite_id
        signed = KEYED_RUN.replica_keys[0].sign(RUN.run_id, Receipt(invite_id=invite_id))
        receipt = SignedReceipt(0, signed.signature)
        return ApplyReply(None, 1 if self.is_approved else None, 2000, receipt)

    async def fetch_approved_invite(self, session, run, application, enroll_index):
        invite = application.form.body.build_invite(TOKEN.owner_key)
        return KEYED_RUN.owner_key.sign(RUN.run_id, invite)

    def run_applicant(self, on_retry=lambda error: None):
        """Return the invitation, or None if the applicant still waits after 100 s."""

        async def wait_for_approval():
            applicant = sign_up.Applicant(TOKEN, self.directory)
            examine = AsyncMock(return_value=MachineSummary())
            with suppress(TimeoutError):
                async with asyncio.timeout(100):
                    return await applicant.wait_for_approval(
                        Profile(), examine, AsyncMock(), on_retry
                    )

        return SimulatedLoop().run(wait_for_approval())


@pytest.fixture
def replicas(tmp_path, monkeypatch):
    replicas = Replicas(tmp_path)
    for name in "connect_run", "send_application", "fetch_approved_invite":
        monkeypatch.setattr(sign_up, name, getattr(replicas, name))
    monkeypatch.setattr(applicant_urls, "find_added_replicas", AsyncMock(return_value=[]))
    return replicas


def test_only_a_first_start_reports_an_outage(replicas):
    replicas.handover_urls = {}
    with pytest.raises(UnavailableError):
        replicas.run_applicant()
    for replicas.handover_urls in {LINK_URL: None}, {}:
        assert replicas.run_applicant() is None


def test_restarted_applicant_presents_its_receipt_to_the_successor(replicas):
    replicas.handover_urls = {LINK_URL: SUCCESSOR_URL, SUCCESSOR_URL: None}
    assert replicas.run_applicant() is None
    replicas.handover_urls, replicas.is_approved = {SUCCESSOR_URL: None}, True
    assert replicas.run_applicant().replica_urls == (SUCCESSOR_URL,)
    assert replicas.proofs[-1].manifest == RUN.signed_manifest


def test_hand_overs_that_name_each_other_cause_no_busy_loop(replicas):
    replicas.handover_urls = {LINK_URL: SUCCESSOR_URL, SUCCESSOR_URL: LINK_URL}
    assert replicas.run_applicant() is None
    assert replicas.connection_count <= 101


@pytest.mark.parametrize("module", [sign_up, state_directory])
def test_approved_applicant_waits_for_space(replicas, monkeypatch, module):
    assert replicas.run_applicant() is None
    replicas.is_approved = True
    with monkeypatch.context() as patch:
        patch.setattr(module, "write_record_file", Mock(side_effect=ConfigurationError("no space")))
        invitation = replicas.run_applicant(on_retry=lambda error: patch.undo())
    assert state_directory.get_key_path(replicas.directory, invitation).exists()
    assert sign_up.Applicant(TOKEN, replicas.directory).load_invitation() == invitation


def test_damaged_approval_is_fetched_again(replicas):
    replicas.is_approved = True
    invitation = replicas.run_applicant()
    (path,) = replicas.directory.glob("*.approval")
    path.write_bytes(path.read_bytes()[:-1])
    assert replicas.run_applicant() == invitation
