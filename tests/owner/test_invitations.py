import textwrap
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from roundledger.client.enrollment.invitation import format_invitation, parse_invitation
from roundledger.owner.ordering.signing import Owner
from roundledger.protocol.enrollment import build_enrollment, verify_enrollment
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.signatures import SigningKey
from roundledger.storage.disk import lock_directory
from tests.support.commands import create_small_run
from tests.support.runs import derive_key


@pytest.fixture(scope="module")
def invitation(tmp_path_factory):
    return create_small_run(tmp_path_factory.mktemp("run")).create_invitations(1)[0]


def test_indexes_continue_across_processes_and_invites_enroll(tmp_path):
    owner = create_small_run(tmp_path)
    invitations = owner.create_invitations(2)
    invitations += Owner(tmp_path).create_invitations(1, is_host=False, is_auditor=True)
    roles = []
    for item in map(parse_invitation, map(format_invitation, invitations)):
        invite_key = SigningKey(item.invite_key_seed)
        enrollment = build_enrollment(owner.run, item.invite, invite_key, derive_key("host"))
        invite = verify_enrollment(owner.run, enrollment)
        roles.append((invite.participant_index, invite.is_host, invite.is_auditor))
    assert roles == [(0, True, False), (1, True, False), (2, False, True)]


@pytest.mark.parametrize(
    "decorate",
    [
        lambda token: f"  {token}\r\n",
        lambda token: f'\ufeff"{token}"',
        lambda token: f"\u201c{token}\u201d",
        lambda token: f"`{token.upper()}`",
        lambda token: "> " + "\r\n> ".join(textwrap.wrap(token, 70)),
    ],
)
def test_pasted_token(invitation, decorate):
    assert parse_invitation(decorate(format_invitation(invitation))) == invitation


def test_every_truncation_and_typo_is_reported_without_the_token(invitation):
    token = format_invitation(invitation)
    # The last character holds padding bits, so not every change to it matters.
    for index in range(len(token) - 1):
        typo = token[:index] + ("b" if token[index] == "a" else "a") + token[index + 1 :]
        for damaged in (token[:index], typo):
            with pytest.raises(ConfigurationError, match=r"not an invite|truncated") as caught:
                parse_invitation(damaged)
            assert token[10:30] not in str(caught.value)


def test_other_version_and_altered_role_are_refused(invitation):
    with pytest.raises(ConfigurationError, match="format version 2"):
        parse_invitation(format_invitation(invitation).replace("rl1_", "rl2_"))
    invite = replace(invitation.invite, body=replace(invitation.invite.body, is_auditor=True))
    with pytest.raises(ConfigurationError, match="signature is not valid"):
        parse_invitation(format_invitation(replace(invitation, invite=invite)))


@given(st.text())
def test_arbitrary_text_is_refused(text):
    with pytest.raises(ConfigurationError):
        parse_invitation("rl1_" + text)


def test_concurrent_invitations_wait_for_the_lock_and_get_distinct_indexes(tmp_path):
    owner = create_small_run(tmp_path)
    with ThreadPoolExecutor(4) as pool, lock_directory(owner.directory.owner_path):
        futures = [pool.submit(Owner(tmp_path).create_invitations, 2) for _ in range(4)]
        assert not wait(futures, timeout=0.2).done
    indexes = [item.invite.body.participant_index for future in futures for item in future.result()]
    assert sorted(indexes) == list(range(8))
