"""Which convicted keys a successor inherits."""

from unittest.mock import Mock

import pytest

from roundledger.owner.succession import inheritance
from roundledger.protocol.enrollment import Invite
from roundledger.protocol.probation import ProbationStatus


@pytest.mark.parametrize("status", [i for i in ProbationStatus if i is not ProbationStatus.ACTIVE])
def test_only_a_pending_probation_outlasts_a_conviction(monkeypatch, status):
    """A restored ledger can end between a first false header and the probation's start."""
    monkeypatch.setattr(inheritance, "_read_inherited_participants", lambda _: [])
    monkeypatch.setattr(
        inheritance, "verify_enrollment", lambda *_: Invite(2, True, True, bytes(32))
    )
    reply = Mock(participant_index=2, is_revoked=False, probation=status, probation_count=0)
    selected = inheritance.select_participants(Mock(), [(Mock(), reply)], [])
    probations = [item.build_probation_action().probation.is_active for item in selected]
    assert probations == ([True] if status is ProbationStatus.PENDING else [])
