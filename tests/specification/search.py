"""Explores the specification exhaustively or at random, and checks its invariants.

Usage: python -m tests.specification.search search PROFILE [TAINT_RULE]
       python -m tests.specification.search walk FIRST_SEED SEED_COUNT [TAINT_RULE]
       python -m tests.specification.search deviations [NAME ...]
"""

import gc
import random
import sys
from collections.abc import Iterator
from dataclasses import replace

from tests.specification.model import (
    FALSE_TRACE,
    FALSE_UPDATE,
    InvariantError,
    Model,
    State,
    require_invariant,
)


def normalize_state(state: State) -> State:
    """Drop what no later entry or invariant reads: the epoch, and settled correct headers."""
    if not state.sampled and not state.passes:
        return state._replace(epoch=0) if state.epoch else state
    live = state.fakes | state.audits | {dispute[0] for dispute in state.disputes}
    non_final = (header for header in state.sampled if header.round_number > state.final_count)
    live |= {h for h in non_final if state.convicted.isdisjoint((h.host, h.executor))}
    passes = frozenset(item for item in state.passes if item[0] in live)
    return state._replace(
        epoch=0, passes=passes, sampled=state.sampled & live, answered=state.answered & live
    )


def search_states(model: Model) -> list[State]:
    """Return all reachable states, or raise InvariantError with a shortest trace."""
    states, indexes, origins, interned = [State()], {State(): 0}, [(0, ())], {}
    honest_successors = []  # By state index; None once all rounds are final.
    try:
        for index, state in enumerate(states):
            honest_successor = None
            for is_honest, entry in model.iterate_entries(state):
                after = model.apply_entry(state, entry)
                if after is None or after is state:
                    continue
                trace = [entry]
                model.check_transition(state, entry, after)
                after = normalize_state(after)
                if (after_index := indexes.get(after)) is None:
                    model.check_state(after)
                    after = State(*(interned.setdefault(value, value) for value in after))
                    indexes[after] = after_index = len(states)
                    states.append(after)
                    origins.append((index, interned.setdefault(entry, entry)))
                honest_successor = after_index if is_honest else honest_successor
            is_complete, trace = state.final_count == model.round_count, []
            require_invariant("progress", is_complete or honest_successor is not None)
            honest_successors.append(None if is_complete else honest_successor)
        for index in range(len(states)):  # Honest paths must be acyclic, so that they complete.
            path, current = set(), index
            while current is not None:
                require_invariant("progress", current not in path)
                path.add(current)
                current = honest_successors[current]
    except InvariantError as error:
        while index:
            index, entry = origins[index]
            trace.insert(0, entry)
        raise InvariantError(error.args[0], trace) from None
    return states


def choose_entry(model: Model, state: State, generator: random.Random, weights: dict):
    """Return (entry, next state). `weights` keeps the odds of each kind of entry for one run."""
    choices, has_honest_entry = {}, False
    for is_honest, entry in model.iterate_entries(state):
        if (after := model.apply_entry(state, entry)) and after is not state:
            kind = (entry[0], is_honest)
            if entry[0] == "accept_header":
                kind += (entry[1].fault, entry[1].host == entry[1].executor)
            choices.setdefault(kind, []).append((entry, after))
            scale = 0.01 if entry[0] == "record_equivocation" else 1
            weights.setdefault(kind, scale * 100 ** -generator.random())
            has_honest_entry |= is_honest
    require_invariant("progress", has_honest_entry)
    (kind,) = generator.choices(list(choices), [weights[kind] for kind in choices])
    return generator.choice(choices[kind])


def walk_randomly(model: Model, seed: int) -> Iterator[tuple[tuple, State]]:
    """Yield each (entry, next state) of one checked run, until all rounds are final."""
    generator, state, weights = random.Random(seed), State(), {}
    while state.final_count < model.round_count:
        entry, after = choose_entry(model, state, generator, weights)
        yield entry, after
        model.check_transition(state, entry, after)
        model.check_state(state := after)


BOTH = (False, True)
PROFILES = {
    "lone": Model(hostile_keys=("X",), faults=(FALSE_UPDATE, FALSE_TRACE)),
    "pair": Model(),
    "traces": Model(faults=(FALSE_TRACE,)),
    "repeats": Model(round_count=1, sample_choices=(True,), repeat_choices=BOTH, max_disputes=1),
    "varying": Model(hostile_keys=("X",), max_fakes=1, has_varying_slots=True),
    # The remaining profiles have up to millions of states, at about 6,000 states per second.
    "rollback": Model(faults=(FALSE_UPDATE, FALSE_TRACE), max_hostile_headers=3),
    "deep": Model(round_count=4, window_ticks=2, max_hostile_headers=3),
    "triple": Model(hostile_keys=("X", "Y", "Z"), window_ticks=0, max_hostile_headers=3),
    "absences": Model(has_absences=True),
    "four_keys": Model(honest_keys=("A", "B")),
    "disputes": Model(max_disputes=2),
    "audits": Model(round_count=2, sample_choices=(True,), max_disputes=1),
    "sampled": Model(hostile_keys=("X",), sample_choices=BOTH, repeat_choices=BOTH),
}
# By name: the invariant that fails, if any, and the profile that shows it.
DEVIATIONS = {
    # Other readings of the design.
    "final_round_never_taints": ("final_fake", "lone"),
    "taint_keeps_epoch": ("P5", "lone"),
    "single_open_round": ("progress", "lone"),
    "roster_starts_at_seal": ("honest_work", "pair"),
    "retain_from_final_only": ("P3", "lone"),
    "referee_never_repeats": ("progress", "repeats"),
    "refill_keeps_window": ("window", "pair"),
    "taint_by_digest": ("progress", "traces"),
    "abandon_equal_base": ("progress", "traces"),
    "check_executed_slots_only": ("lineage", "triple"),
    # Planted bugs.
    "fill_twice": ("P2", "lone"),
    "keep_substituted_slots": ("P4", "pair"),
    "keep_seals": ("P5", "lone"),
    "ignore_bounds": ("P6", "sampled"),
    "ignore_repeats": ("P6", "repeats"),
    "keep_convicted_passes": ("P6", "repeats"),
    "equivocation_ignores_base": ("P7", "lone"),
    "varying_slot_never_taints": ("lineage", "varying"),
    "taint_all_later_rounds": ("savings", "pair"),
    "final_fake_taints": ("progress", "lone"),
}


def build_walk_model(seed: int, taint_rule: str) -> Model:
    generator = random.Random(f"bounds {seed}")
    model = Model(("A", "B", "C"), ("W", "X", "Y", "Z"), 8, 2, 6, 4, taint_rule)
    model = replace(model, max_hostile_headers=99, max_fakes=generator.randint(1, 8))
    model = replace(model, max_disputes=generator.choice([0, 0, 1, 3]), repeat_choices=BOTH)
    model = replace(model, faults=(FALSE_UPDATE, FALSE_TRACE), has_varying_slots=seed % 4 == 0)
    return replace(model, sample_choices=generator.choice([(False,), (True,), BOTH]))


def main(command: str, *arguments: str) -> None:
    gc.disable()  # States are acyclic, and collections would dominate a large search.
    if command == "search":
        model = replace(PROFILES[arguments[0]], taint_rule=(*arguments, "suffix")[1])
        print(f"{model}: {len(search_states(model))} states, no violation")
    elif command == "walk":
        first_seed, seed_count, entry_count = int(arguments[0]), int(arguments[1]), 0
        for seed in range(first_seed, first_seed + seed_count):
            model = build_walk_model(seed, (*arguments, "suffix")[2])
            try:
                entry_count += sum(1 for _ in walk_randomly(model, seed))
            except InvariantError as error:
                sys.exit(f"seed={seed} violates {error}")
        print(f"{seed_count} walks, {entry_count} entries, no violation")
    else:
        for name in arguments or DEVIATIONS:
            (expected, profile), actual, trace = DEVIATIONS[name], None, []
            try:
                search_states(replace(PROFILES[profile], deviation=name))
            except InvariantError as error:
                actual, trace = error.args
            print(f"{name} violates {actual} after {len(trace)} entries", *trace, sep="\n  ")
            if actual != expected:
                sys.exit(f"deviation {name} must violate {expected}, not {actual}")


if __name__ == "__main__":
    main(*sys.argv[1:])
