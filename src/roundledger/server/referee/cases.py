"""The headers on which the ledger awaits a verdict, in the referee's order of priority."""

from itertools import chain
from typing import NamedTuple

from roundledger.ledger.audits.duties import list_referee_audits
from roundledger.ledger.duties import list_struck_checks
from roundledger.ledger.state import LedgerState
from roundledger.protocol.contributions import SignedHeader, Slot
from roundledger.protocol.digests import Digest

# A run without auditors can have thousands pending, and each case has a task.
MAX_AUDIT_CASES = 32


class Case(NamedTuple):
    header: SignedHeader
    # The per-stripe digests of the slot's base.
    stripe_weights: tuple[Digest, ...]

    @property
    def slot(self) -> Slot:
        return self.header.body.slot


def list_cases(state: LedgerState) -> list[Case]:
    """Put first what is most likely a fake on which hosts are training.

    A key's false challenges then cannot delay a verdict that matters.
    """
    struck = [
        (item.has_pass, Case(item.header, item.stripe_weights))
        for item in list_struck_checks(state)
    ]
    disputed = [
        (
            dispute.challenge.body.challenger_index in state.convictions,
            Case(dispute.challenge.body.header, dispute.stripe_weights),
        )
        for dispute in state.disputes
    ]
    audits = list_referee_audits(state)[:MAX_AUDIT_CASES]
    cases = chain(
        (case for has_pass, case in struck if not has_pass),
        (case for is_discredited, case in disputed if not is_discredited),
        (case for _, case in (*disputed, *struck)),
        (Case(audit.header, audit.stripe_weights) for audit in audits),
    )
    return list(dict.fromkeys(cases))
