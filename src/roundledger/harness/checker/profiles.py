"""Compares the replies about names, teams, applications and inherited credit with the ledger."""

from collections import defaultdict
from functools import cached_property
from typing import NamedTuple

from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import (
    Check,
    ViolationError,
    require_equal,
    require_fields,
)
from roundledger.protocol.api import admission, rankings
from roundledger.protocol.api.reads import ParticipantRead
from roundledger.protocol.encoding import decode
from roundledger.protocol.entries import ApplyOrder, Entry
from roundledger.protocol.inheritance import Credit, Inherit
from roundledger.protocol.profiles import (
    MAX_PROFILE_CHANGES,
    Profile,
    ProfileChange,
    RecordProfile,
    SetProfileVisibility,
)


class _Version(NamedTuple):
    log_index: int = 0
    profile: Profile = Profile()
    change_count: int = 0
    is_hidden: bool = False
    inherited_credit: Credit = Credit()

    @property
    def shown_fields(self) -> dict[str, str]:
        profile = Profile() if self.is_hidden else self.profile
        return {"name": profile.name, "team": profile.team}


class ProfileChecker:
    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline

    def check_reply(self, request: object, reply: object, log_index: int) -> None:
        match request, reply:
            case ParticipantRead(index), admission.ProfileReply():
                version = self._find_version(index, log_index)
                require_fields(
                    Check.SINGLE_STATE,
                    reply,
                    is_hidden=version.is_hidden,
                    change_count=version.change_count,
                    inherited_credit=version.inherited_credit,
                    **version.shown_fields,
                )
            case admission.ProfileRequest(signed), _:
                change = signed.body
                if not any(
                    (item.change_count, item.profile) == (change.change_number, change.profile)
                    for item in self._versions[change.participant_index]
                    if item.log_index <= log_index
                ):
                    raise ViolationError(Check.DURABLE_ACKNOWLEDGEMENT, "the profile is not logged")
            case admission.ApplyRequest(application), admission.ApplyReply(_, enroll_index):
                public_key, members = application.form.body.public_key, self._timeline.members
                indexes = (i.enroll_index for i in members.values() if i.public_key == public_key)
                expected = next((index for index in indexes if index <= log_index), None)
                require_equal(Check.SINGLE_STATE, "the key's enrollment", enroll_index, expected)
            case _, rankings.RankingsReply(_, _, page):
                for item in page:
                    version = self._find_version(item.participant_index, log_index)
                    require_fields(Check.OWNER_ORDER, item, **version.shown_fields)
                    if item.audited_step_count < version.inherited_credit.audited_step_count:
                        raise ViolationError(Check.HONEST_WORK_KEPT, "inherited credit is missing")

    def _find_version(self, participant_index: int, log_index: int) -> _Version:
        return [i for i in self._versions[participant_index] if i.log_index <= log_index][-1]

    @cached_property
    def _versions(self) -> dict[int, list[_Version]]:
        """By participant index, in the ledger's order."""
        versions: dict[int, list[_Version]] = defaultdict(lambda: [_Version()])
        states = self._timeline.states

        def add_version(index: int, **changes: object) -> None:
            versions[index].append(versions[index][-1]._replace(log_index=log_index, **changes))  # type: ignore[arg-type]

        for log_index, entry in enumerate(self._timeline.entries):
            command = decode(entry, Entry).command if entry else None
            if isinstance(command, RecordProfile):
                change = command.change.body
                index = change.participant_index
                if self._takes_effect(change, versions[index][-1], log_index):
                    add_version(index, profile=change.profile, change_count=change.change_number)
            elif isinstance(command, ApplyOrder):
                if states[log_index].terms is states[log_index - 1].terms:
                    continue
                action = command.order.body.action
                if isinstance(action, SetProfileVisibility):
                    for index in action.visibility.participant_indexes:
                        add_version(index, is_hidden=action.visibility.is_hidden)
                for key in action.inheritance.keys if isinstance(action, Inherit) else ():
                    if len(versions[index := key.participant_index]) == 1:
                        add_version(index, profile=key.profile, is_hidden=key.is_profile_hidden)
                    add_version(index, inherited_credit=key.credit)
        return versions

    def _takes_effect(self, change: ProfileChange, current: _Version, log_index: int) -> bool:
        timeline, index = self._timeline, change.participant_index
        may_choose_text = not (
            index in timeline.states[log_index].terms.revocations
            or timeline.is_convicted(index, log_index)
            or change.change_number > MAX_PROFILE_CHANGES
        )
        return (
            change.change_number == current.change_count + 1
            and change.profile != current.profile
            and not current.is_hidden
            and (may_choose_text or change.profile == Profile())
        )
