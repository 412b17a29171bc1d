"""`state.convictions` loses a key when its probation starts, so tests of verdicts read this."""

from roundledger.ledger.audits.pardons import list_pardons


def list_convictions(state):
    """Return every conviction, also those that have ended, in the ledger's order."""
    convictions = (*(item.conviction for item in list_pardons(state)), *state.convictions.values())
    return sorted(convictions, key=lambda item: item.log_index)


def get_convictions(state):
    """Return the first conviction of each key that has ever had one, in the ledger's order."""
    first_convictions = {}
    for conviction in list_convictions(state):
        first_convictions.setdefault(conviction.participant_index, conviction)
    return first_convictions
