"""Sign-up links and inherited invites, as docs/reference/enrollment.md defines them."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace

from roundledger.harness.checker.orders import RunTerms
from roundledger.protocol.enrollment import Enrollment
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.inheritance import Inherit
from roundledger.protocol.manifest import Run
from roundledger.protocol.orders import Action, ReinstateInvites, RevokeInvites
from roundledger.protocol.signatures import verify_signature


class AdmissionRules:
    def __init__(self, run: Run) -> None:
        # The ledger assigns no lower participant index.
        self.next_index = 0
        self._run = run
        self._run_ids = {None, run.run_id}
        self._spent_ids: set[bytes | None] = set()
        self._indexes_by_link: defaultdict[bytes, set[int]] = defaultdict(set)

    def find_objections(
        self, enrollment: Enrollment, terms: RunTerms, final_round: int
    ) -> Iterator[str]:
        invite = enrollment.invite.body
        if invite.issuing_run_id not in self._run_ids:
            yield "it is of a run that is no ancestor"
        if invite.issuing_run_id and invite.invite_id in self._spent_ids:
            yield "an ancestor has enrolled it"
        if (link := invite.link) is None:
            return
        if link.link_id in terms.revoked_invites or final_round == terms.last_round:
            yield "its link is revoked, or the run is complete"
        if len(self._indexes_by_link[link.link_id]) >= link.quota:
            yield "the quota of its link is used up"
        if link.party and invite.invite_key != link.party.operator_key:
            yield "it has another operator than its link"
        signer_key = link.party.link_key if link.party else self._run.manifest.owner_key
        try:
            verify_signature(invite.issuing_run_id or b"", enrollment.invite, signer_key)
        except VerificationError:
            yield "nobody has approved it"

    def record_enrollment(self, enrollment: Enrollment, participant_index: int) -> None:
        self.next_index = max(self.next_index, participant_index + 1)
        if link := enrollment.invite.body.link:
            self._indexes_by_link[link.link_id].add(participant_index)

    def apply_order(self, terms: RunTerms, action: Action, last_opened_round: int) -> RunTerms:
        """Add the effects on links and ancestors' invites to `terms`, which has all others."""
        if isinstance(action, Inherit):
            for key in action.inheritance.keys:
                self.next_index = max(self.next_index, key.participant_index + 1)
                self._spent_ids.add(key.invite_id)
                if key.link_id:
                    self._indexes_by_link[key.link_id].add(key.participant_index)
            self._run_ids.update(action.inheritance.run_ids)
            revoked_ids = terms.revoked_invites.union(action.inheritance.revoked_ids)
            return replace(terms, revoked_invites=revoked_ids)
        if not isinstance(action, RevokeInvites | ReinstateInvites):
            return terms
        indexes = {i for item in action.selection.link_ids for i in self._indexes_by_link[item]}
        if isinstance(action, RevokeInvites):
            added = dict.fromkeys(indexes, last_opened_round)
            return replace(terms, revocations={**added, **terms.revocations})
        kept = {index: item for index, item in terms.revocations.items() if index not in indexes}
        return replace(terms, revocations=kept)
