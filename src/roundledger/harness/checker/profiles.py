"""Compares the replies about names, teams, applications and inherited credit with the ledger."""

from collections import defaultdict
from functools import cached_property
from typing import NamedTuple

from msgspec.structs import astuple, replace

from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import (
    Check,
    ViolationError,
    require_equal,
    require_fields,
)
from roundledger.protocol.api import admission, rankings
from roundledger.protocol.api.reads import ParticipantRead
from roundledger.protocol.contributions import Slot
from roundledger.protocol.encoding import decode
from roundledger.protocol.entries import ApplyOrder, Entry, RecordClosing, RecordReport
from roundledger.protocol.inheritance import Credit, CreditLoss, Inherit, convert_credit
from roundledger.protocol.manifest import compute_run_id
from roundledger.protocol.profiles import (
    MAX_PROFILE_CHANGES,
    Profile,
    ProfileChange,
    RecordProfile,
    SetProfileVisibility,
)
from roundledger.protocol.progress import compute_step_ratio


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
        states, deducted_slots, run_ids = self._timeline.states, set[Slot](), set[bytes]()

        def add_version(index: int, **changes: object) -> None:
            versions[index].append(versions[index][-1]._replace(log_index=log_index, **changes))  # type: ignore[arg-type]

        for log_index, entry in enumerate(self._timeline.entries):
            command = decode(entry, Entry).command if entry else None
            if isinstance(command, RecordProfile):
                change = command.change.body
                index = change.participant_index
                if self._takes_effect(change, versions[index][-1], log_index):
                    add_version(index, profile=change.profile, change_count=change.change_number)
            elif isinstance(command, RecordReport | RecordClosing):
                losses = [
                    i for i in self._list_losses(command, run_ids) if i.slot not in deducted_slots
                ]
                deducted_slots.update(item.slot for item in losses)
                for loss in losses:
                    held = versions[loss.participant_index][-1].inherited_credit
                    counts = (
                        max(0, a - b)
                        for a, b in zip(astuple(held), astuple(loss.credit), strict=True)
                    )
                    add_version(loss.participant_index, inherited_credit=Credit(*counts))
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
                if isinstance(action, Inherit):
                    deducted_slots.update(action.inheritance.deducted_slots)
                    run_ids.update(action.inheritance.run_ids)
        return versions

    def _list_losses(
        self, command: RecordReport | RecordClosing, run_ids: set[bytes]
    ) -> list[CreditLoss]:
        if isinstance(command, RecordReport):
            manifest, losses = command.report.manifest, command.report.notice.body.credit_losses
        else:
            closing = command.closing.body
            manifest, losses = closing.certificate.manifest, closing.credit_losses
        if compute_run_id(manifest.body) not in run_ids:
            return []
        ratio = compute_step_ratio(manifest.body.recipe, self._timeline.run.manifest.recipe)
        return [replace(item, credit=convert_credit(item.credit, ratio)) for item in losses]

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
