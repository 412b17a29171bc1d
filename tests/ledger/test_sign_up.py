"""The ledger's rules on sign-up links, profiles and inherited invites."""

import pytest
from msgspec.structs import replace

from roundledger.ledger.order_effects import needs_entry
from roundledger.ledger.state import RejectedCommandError
from roundledger.owner.succession.inheritance import ITEMS_PER_ORDER, split_inheritance
from roundledger.protocol import entries, orders
from roundledger.protocol.applications import approve_application, verify_application
from roundledger.protocol.contributions import Slot
from roundledger.protocol.encoding import MAX_INTEGER, MEBIBYTE, encode
from roundledger.protocol.enrollment import (
    Invite,
    InviteHolder,
    build_enrollment,
    verify_enrollment,
)
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.history import Conviction, Offence
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.inheritance import AncestorKey, Credit, Inherit, Inheritance
from roundledger.protocol.profiles import (
    MAX_NAME_CHARACTERS,
    MAX_PROFILE_CHANGES,
    Profile,
    ProfileChange,
    ProfileVisibility,
    RecordProfile,
    SetProfileVisibility,
    normalize_name,
    verify_profile_text,
)
from roundledger.protocol.signatures import SigningKey
from roundledger.server.replica.admission.credit import build_inheritance
from roundledger.server.replica.admission.rankings import rank_participants, rank_teams
from tests.ledger.test_related_runs import RunScript
from tests.support.links import build_application, build_link_token, build_party_enrollment
from tests.support.runs import derive_key

KEYS = [derive_key("applicant", number) for number in range(4)]


def build_command(script, token, key):
    return entries.Enroll(build_party_enrollment(script.keyed_run.run, token, key))


def enroll_key(script, token, key):
    script.apply(build_command(script, token, key))
    return script.state.invite_indexes[token.build_invite(key.public_key).invite_id]


def select_link(token):
    ids = (token.link.body.link_id,)
    return orders.InviteSelection(invite_ids=ids, link_ids=ids)


def build_change(script, index, number=None, **fields):
    number = number or script.state.registry.get_profile_state(index).change_count + 1
    change = ProfileChange(change_number=number, participant_index=index, profile=Profile(**fields))
    return RecordProfile(script.keyed_run.sign_as(index, change))


def hand_over(parent):
    """Return a successor that has inherited, and that has enrolled host 0 and the auditor."""
    successor, recipe = parent.hand_over(host_count=1), parent.state.manifest.recipe
    for action in split_inheritance(build_inheritance(parent.state), (), recipe, recipe):
        successor.apply_order(action)
    return successor


def test_party_link_admits_its_quota_as_one_operator():
    token = build_link_token((script := RunScript()).keyed_run, 1, is_party=True, is_host=True)
    first, second = (script.state.participants[enroll_key(script, token, key)] for key in KEYS[:2])
    assert first.audits.invite_key == second.audits.invite_key
    assert (first.is_host, first.is_auditor) == (True, False)
    script.expect_rejection(build_command(script, token, KEYS[2]), "quota of 2 keys")


def test_revocation_of_a_link_bars_its_keys_and_closing_does_not():
    token = build_link_token((script := RunScript()).keyed_run, 1, is_party=True, is_host=True)
    index, selection = enroll_key(script, token, KEYS[0]), select_link(token)
    script.apply_order(orders.RevokeInvites(replace(selection, link_ids=())))
    script.expect_rejection(build_command(script, token, KEYS[1]), "is revoked")
    assert index in script.state.active_hosts
    script.apply_order(orders.RevokeInvites(selection))
    assert script.state.active_hosts == {0, 1}
    script.apply_order(orders.ReinstateInvites(selection))
    assert {index, enroll_key(script, token, KEYS[1])} < script.state.active_hosts


def test_convicted_key_does_not_prevent_the_reinstatement_of_its_link():
    token = build_link_token((script := RunScript()).keyed_run, 1, is_party=True)
    script.state.convictions[index := enroll_key(script, token, KEYS[0])] = None

    def sign_order(selection):
        order = orders.Order(99, orders.ReinstateInvites(selection))
        return script.keyed_run.owner_key.sign(script.state.run_id, order)

    assert needs_entry(script.state, sign_order(select_link(token)))
    with pytest.raises(RejectedCommandError, match="is convicted"):
        needs_entry(script.state, sign_order(orders.InviteSelection(participant_indexes=(index,))))


@pytest.mark.parametrize(
    "forge_invite",
    [
        lambda invite: replace(invite, is_auditor=True),
        lambda invite: replace(invite, invite_key=KEYS[0].public_key),
        lambda invite: replace(invite, holder=replace(invite.holder, invite_id=bytes(10))),
        lambda invite: replace(invite, holder=replace(invite.holder, min_index=2**40)),
        lambda invite: replace(invite, holder=replace(invite.holder, participant_index=0)),
        lambda invite: replace(invite, holder=replace(invite.holder, link=None)),
        lambda invite: replace(
            invite,
            holder=replace(
                invite.holder, link=replace(invite.holder.link, body=replace(invite.link, quota=9))
            ),
        ),
    ],
)
def test_party_cannot_sign_other_terms_than_those_of_its_link(forge_invite):
    run = (keyed_run := RunScript().keyed_run).run
    token, key = build_link_token(keyed_run, 1, is_party=True), KEYS[0]
    verify_enrollment(run, build_party_enrollment(run, token, key))
    invite = forge_invite(token.build_invite(key.public_key))
    signed = SigningKey(token.party_seeds.link_seed).sign(run.run_id, invite)
    operator_key = SigningKey(token.party_seeds.operator_seed)
    invite_key = key if invite.invite_key == key.public_key else operator_key
    with pytest.raises(VerificationError):
        verify_enrollment(run, build_enrollment(run, signed, invite_key, key))


def test_only_the_owner_turns_an_application_into_an_enrollment():
    run = (keyed_run := RunScript().keyed_run).run
    token = build_link_token(keyed_run, 1, is_party=False)
    application = build_application(run, token, KEYS[0])
    verify_application(run, application)
    enrollment = approve_application(application, keyed_run.owner_key)
    assert verify_enrollment(run, enrollment).link == token.link.body
    own_invite = KEYS[0].sign(run.run_id, enrollment.invite.body)
    with pytest.raises(VerificationError, match="invite signature"):
        verify_enrollment(run, replace(enrollment, invite=own_invite))


def test_profile_changes_are_bounded_and_cannot_be_replayed():
    script = RunScript()
    script.apply(first := build_change(script, 0, name="first"))
    for number in range(2, MAX_PROFILE_CHANGES + 1):
        script.apply(build_change(script, 0, name=str(number)))
    script.expect_rejection(first, "change_number is 1")
    script.expect_rejection(build_change(script, 0, name="more"), "has used its")
    script.apply(build_change(script, 0))
    script.expect_rejection(build_change(script, 0), "already has")
    script.expect_rejection(build_change(script, 77, name="a"), "not enrolled")
    script.apply_order(orders.Revoke((1,)))
    script.expect_rejection(build_change(script, 1, name="a"), "revoked")


def test_hidden_profile_is_in_no_ranking_and_cannot_change():
    script = RunScript()
    script.finalize_round()
    for index, team in enumerate(["Blue", "BLUE"]):
        script.apply(build_change(script, index, name="a", team=team))

    def list_teams():
        teams = rank_teams(script.state, rank_participants(script.state))
        return [(item.team, item.key_count) for item in teams]

    assert list_teams() == [("Blue", 2)]
    visibility = ProfileVisibility(is_hidden=True, participant_indexes=(0,))
    script.apply_order(SetProfileVisibility(visibility))
    assert list_teams() == [("BLUE", 1)]
    script.expect_rejection(build_change(script, 0, name="b"), "has hidden")
    assert build_inheritance(script.state).keys[0].profile == Profile()
    script.apply_order(SetProfileVisibility(replace(visibility, is_hidden=False)))
    assert list_teams() == [("Blue", 2)]


def test_names_are_normalized_or_refused():
    assert normalize_name("\ufeff Zoe\u0308\u202e \t\u00a0B\r\n", "--name") == "Zo\u00eb B"
    for text in "a\x1b[2J", "a" * (MAX_NAME_CHARACTERS + 1), "\udcff":
        with pytest.raises(ConfigurationError, match="--name must be at most 40 printable"):
            normalize_name(text, "--name")
    for text in "a\nb", " a", "a\u202eb":
        with pytest.raises(VerificationError):
            verify_profile_text(Profile(team=text))


def test_credit_names_and_quotas_pass_through_two_successors():
    token = build_link_token((first := RunScript()).keyed_run, 1, is_party=True, quota=3)
    first.finalize_round()
    first.apply(build_change(first, 1, name="absent", team="Blue"))
    index, step_count = enroll_key(first, token, KEYS[0]), rank_participants(first.state)[-1][2]
    second = hand_over(first)
    first.expect_rejection(build_command(first, token, KEYS[1]), "the run is complete")
    second.expect_rejection(build_command(second, token, KEYS[0]), "redeemed in an earlier run")
    second.finalize_round()
    assert enroll_key(second, token, KEYS[1]) == index + 1
    third = hand_over(second)
    enroll_key(third, token, KEYS[2])
    third.expect_rejection(build_command(third, token, KEYS[3]), "quota of 3 keys")
    executed_counts = {row[1]: row[2] for row in rank_participants(third.state)}
    assert (executed_counts[0], executed_counts[1]) == (2 * step_count, step_count)
    assert third.state.registry.ancestor_keys[0].credit.round_count == 2
    assert third.state.registry.get_profile_state(1).profile == Profile(name="absent", team="Blue")
    third.apply_order(orders.RevokeInvites(select_link(token)))
    assert set(third.state.revocations) == {index, index + 1, index + 2}


def test_ancestors_invite_is_valid_unless_it_was_redeemed_or_revoked():
    (parent := RunScript()).finalize_round()

    def build_enroll(script, number, run_id=parent.state.run_id, key=KEYS[0]):
        holder = InviteHolder(invite_id=bytes([number]) * 10, run_id=run_id)
        invite = Invite(holder, False, False, KEYS[3].public_key)
        signed, run = parent.keyed_run.owner_key.sign(run_id, invite), script.keyed_run.run
        verify_enrollment(run, enrollment := build_enrollment(run, signed, KEYS[3], key))
        return entries.Enroll(enrollment)

    parent.apply(build_enroll(parent, 1, key=KEYS[1]))
    parent.apply_order(orders.RevokeInvites(orders.InviteSelection(invite_ids=(b"\2" * 10,))))
    successor = hand_over(parent)
    successor.expect_rejection(build_enroll(successor, 1), "redeemed in an earlier run")
    successor.expect_rejection(build_enroll(successor, 2), "is revoked")
    successor.expect_rejection(build_enroll(successor, 3, bytes(32)), "accepts no invite of run")
    successor.apply(build_enroll(successor, 3))


def test_ancestors_unredeemed_invite_of_an_earlier_release_is_valid():
    (parent := RunScript()).finalize_round()
    invite = Invite(ParticipantIndex(7), True, False, KEYS[3].public_key)
    signed = parent.keyed_run.owner_key.sign(parent.state.run_id, invite)
    run = hand_over(parent).keyed_run.run
    assert verify_enrollment(run, build_enrollment(run, signed, KEYS[3], KEYS[0])) == invite


@pytest.mark.xfail(strict=True, raises=VerificationError, reason="a manifest names only its parent")
def test_unredeemed_invite_of_an_earlier_release_outlasts_two_hand_overs():
    (first := RunScript()).finalize_round()
    invite = Invite(ParticipantIndex(7), True, False, KEYS[3].public_key)
    signed = first.keyed_run.owner_key.sign(first.state.run_id, invite)
    (second := hand_over(first)).finalize_round()
    run = hand_over(second).keyed_run.run
    verify_enrollment(run, build_enrollment(run, signed, KEYS[3], KEYS[0]))


@pytest.mark.parametrize("is_reported_first", [False, True])
def test_conviction_follows_an_invite_whose_enrollment_a_restore_has_lost(is_reported_first):
    token = build_link_token((parent := RunScript()).keyed_run, 1, is_party=True, is_host=True)
    parent.finalize_round()
    inheritance = build_inheritance(parent.state)
    enroll_key(parent, token, KEYS[1])
    lost_index = enroll_key(parent, token, KEYS[0])
    successor = parent.hand_over()
    parent.state.convictions[lost_index] = Conviction(
        lost_index, 9, Offence.FALSE_HEADER, Slot(1, bytes(32), lost_index), None
    )
    successor.apply_order(Inherit(inheritance))
    if is_reported_first:
        successor.apply(parent.build_report())
    index = enroll_key(successor, token, KEYS[0])
    if not is_reported_first:
        successor.apply(parent.build_report())
    assert index != lost_index == enroll_key(successor, token, KEYS[2])
    assert list(successor.state.convictions) == [index]


def test_inherited_steps_keep_their_tokens_and_each_order_fits_a_request():
    recipe, text = RunScript().state.manifest.recipe, "\U0001f600" * MAX_NAME_CHARACTERS

    def set_batch_size(size):
        settings = {"batch_size": size, "context_length": 8}
        return replace(recipe, program=replace(recipe.program, settings=settings))

    credit, profile = Credit(MAX_INTEGER, 2**50, 2**40), Profile(name=text, team=text)
    keys = (
        AncestorKey(2**40 + i, bytes(10), bytes(10), credit, profile)
        for i in range(ITEMS_PER_ORDER + 1)
    )
    inheritance = Inheritance(keys=tuple(keys), run_ids=(bytes(32),))
    first, second, last = split_inheritance(inheritance, (), set_batch_size(2), set_batch_size(8))
    assert len(encode(first)) < MEBIBYTE - 1024
    assert [key.credit for key in second.inheritance.keys] == [Credit(MAX_INTEGER, 2**48, 2**38)]
    assert last.inheritance == Inheritance(run_ids=inheritance.run_ids)
