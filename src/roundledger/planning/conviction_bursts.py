"""Lets the convictions of a burst share one derivation of the rounds that they roll back.

Each conviction voids the seals. A derivation that completes in between makes the whole fleet
download weights and start a round, which takes the devices from the audits that find the remaining
fakes. See journal/conviction-bursts.md.
"""

from collections import Counter
from itertools import takewhile

import numpy as np

from roundledger.ledger.state import LedgerState
from roundledger.ledger.table.layout import AuditPhase
from roundledger.protocol.api.reads import Blocker, Phase
from roundledger.protocol.history import Offence

# A burst is this many convictions that roll back, within this share of a round length.
MIN_BURST_CONVICTION_COUNT = 4
BURST_ROUND_FRACTION = 1 / 2
# It lasts at least for the time that the servers need for a poll and a delta of each host.
HOSTS_PER_QUIET_MS = 5
MAX_QUIET_ROUND_FRACTION = 1 / 10
# It also lasts while this many fakes are expected. A derivation would survive 14% of such cases.
MIN_EXPECTED_FAKE_COUNT = 2

_FAKE_OFFENCES = Offence.FALSE_HEADER, Offence.FALSE_OPERATION


def find_burst_blocker(state: LedgerState, time_ms: int) -> Blocker | None:
    """Return why no round with a roster is sealed at the ledger time `time_ms`, if none is."""
    round_ms = state.policy.round_ms
    start_ms = time_ms - BURST_ROUND_FRACTION * round_ms
    recent = takewhile(lambda item: item.time_ms >= start_ms, reversed(state.rollbacks))
    times_ms = {item.log_index: item.time_ms for item in recent}
    if len(times_ms) < MIN_BURST_CONVICTION_COUNT:
        return None
    convictions = [item for item in state.convictions.values() if item.log_index in times_ms]
    log_indexes = {item.log_index for item in convictions}
    if len(log_indexes) < MIN_BURST_CONVICTION_COUNT:
        return None
    quiet_ms = min(
        len(state.active_hosts) // HOSTS_PER_QUIET_MS, MAX_QUIET_ROUND_FRACTION * round_ms
    )
    is_quiet = time_ms >= times_ms[max(log_indexes)] + quiet_ms
    if is_quiet and _estimate_fake_count(state) < MIN_EXPECTED_FAKE_COUNT:
        return None
    return Blocker("convictions", f"a burst of {len(convictions)} convictions has yet to end")


def _estimate_fake_count(state: LedgerState) -> float:
    """Extrapolate each round's convicted fakes to its audits that have no result yet."""
    fake_counts = Counter(
        item.slot.round_number
        for item in state.convictions.values()
        if item.offence in _FAKE_OFFENCES and item.participant_index == item.slot.host_index
    )
    expected_count = 0.0
    for number in fake_counts.keys() & state.rounds.keys():
        if (round_ := state.rounds[number]).phase is not Phase.ABANDONED:
            phases = state.table.contributions["phase"][round_.list_rows()]
            counts = np.bincount(phases, minlength=max(AuditPhase) + 1)
            pending_count = counts[AuditPhase.PENDING] + counts[AuditPhase.DISPUTED]
            passed_count = counts[AuditPhase.PASSED : AuditPhase.STANDING + 1].sum()
            fake_share = fake_counts[number] / (passed_count + fake_counts[number])
            expected_count += pending_count * fake_share
    return expected_count
