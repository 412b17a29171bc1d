"""Each key's work in this run and its ancestors, and what a successor inherits of the keys."""

import numpy as np
from numpy.typing import NDArray

from roundledger.ledger.state import LedgerState
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.inheritance import AncestorKey, Credit, Inheritance


def count_steps(state: LedgerState) -> NDArray[np.int64]:
    """Return a column of index, executed steps and audited steps for each key."""
    records, inherited = state.table.participants, state.registry.ancestor_keys
    own = [
        records[name] for name in ("participant_index", "executed_step_count", "audited_step_count")
    ]
    parts = [
        (index, key.credit.executed_step_count, key.credit.audited_step_count)
        for index, key in inherited.items()
    ]
    columns = np.concatenate([np.stack(own), np.array(parts, np.int64).reshape(-1, 3).T], axis=1)
    indexes, positions = np.unique(columns[0], return_inverse=True)
    sums = np.zeros((2, len(indexes)), np.int64)
    np.add.at(sums.T, positions, columns[1:].T)
    return np.vstack([indexes, np.maximum(0, sums)])


def list_convicted_indexes(state: LedgerState) -> list[ParticipantIndex]:
    """Also the keys that an ancestor has convicted, and that have not enrolled here."""
    inherited = state.registry.ancestor_keys
    absent = (
        index
        for index, items in state.related.verdicts.items()
        for item in items
        if item.is_pending and not item.is_probation and index in inherited
        if inherited[index].invite_id == item.verdict.invite_id
    )
    return [*state.convictions, *absent]


def build_inheritance(state: LedgerState) -> Inheritance:
    registry = state.registry
    step_counts = {index: counts for index, *counts in count_steps(state).T.tolist()}
    link_ids = {i: key for key, use in registry.links.items() for i in use.participant_indexes}

    def build_key(index: ParticipantIndex) -> AncestorKey:
        own, earlier = state.participants.get(index), registry.ancestor_keys.get(index)
        round_count = own.credited_round_count if own else 0
        round_count += earlier.credit.round_count if earlier else 0
        profile_state = registry.get_profile_state(index)
        return AncestorKey(
            index,
            (own or registry.ancestor_keys[index]).invite_id,
            link_ids.get(index),
            Credit(round_count, *step_counts[index]) if index in step_counts else Credit(),
            profile_state.public_profile,
            profile_state.is_hidden,
        )

    own_slots = dict.fromkeys(item.slot for item in registry.credit_losses)
    return Inheritance(
        deducted_slots=(*registry.deducted_slots, *own_slots),
        keys=tuple(map(build_key, sorted(state.participants.keys() | registry.ancestor_keys))),
        links=tuple(use.link for use in registry.links.values()),
        revoked_ids=tuple(state.revoked_invites),
        run_ids=(*registry.ancestor_run_ids, state.run_id),
    )
