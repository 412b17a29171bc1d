"""Runs a randomized test over many seeds, optionally with a planted bug."""

import logging
import sys
from unittest.mock import patch

from msgspec.structs import replace

from roundledger.consensus.leadership import Leadership
from roundledger.consensus.log import LogDivergedError
from roundledger.consensus.membership import NO_QUORUM, Membership
from tests.consensus.cluster import SafetyError


def count_any_majority(membership, reports):
    values = sorted(value for _, value in reports)
    return values[-membership.majority] if len(values) >= membership.majority else NO_QUORUM


def trust_unsynced_entries(leadership, reply, handle_reply=Leadership.handle_reply):
    handle_reply(leadership, replace(reply, durable_index=reply.matched_index))


def suspend_in_one_phase(membership, *arguments, initialize=Membership.__init__):
    initialize(membership, *arguments)
    membership.cold_quorum = list(membership.member_nonces)


PLANTED_BUGS = {
    "one-phase-suspend": (Membership, "__init__", suspend_in_one_phase),
    "no-rejoin-rule": (Membership, "compute_quorum_value", count_any_majority),
    "acknowledge-before-sync": (Leadership, "handle_reply", trust_unsynced_entries),
}


def find_unsafe_seeds(run_type, replica_count, seeds):
    for seed in seeds:
        try:
            run_type(replica_count, seed).run()
        except (SafetyError, LogDivergedError):
            yield seed
        except Exception as error:
            error.add_note(f"replica_count={replica_count} seed={seed}")
            raise


def report_unsafe_seeds(run_type):
    logging.disable()
    replica_count, first_seed, seed_count = map(int, sys.argv[1:4])
    for bug_name in sys.argv[4:]:
        patch.object(*PLANTED_BUGS[bug_name]).start()
    seeds = range(first_seed, first_seed + seed_count)
    unsafe_seeds = list(find_unsafe_seeds(run_type, replica_count, seeds))
    print(f"{len(unsafe_seeds)} of {seed_count} runs were unsafe: {unsafe_seeds[:10]}")
