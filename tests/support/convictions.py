"""`state.convictions` loses a key when its probation starts, so tests of verdicts read this."""

from roundledger.ledger.audits.pardons import list_pardons


def get_convictions(state):
    """Return the first conviction of each key that has ever had one, in the ledger's order."""
    convictions = (*(item.conviction for item in list_pardons(state)), *state.convictions.values())
    first_convictions = {}
    for conviction in sorted(convictions, key=lambda item: item.log_index):
        first_convictions.setdefault(conviction.participant_index, conviction)
    return first_convictions
