"""Describes a state with a table and a frozen one of plain objects in the same form."""

from operator import attrgetter

from msgspec import msgpack
from msgspec.structs import asdict

from roundledger.ledger.table.layout import RowSet

get_facts = attrgetter(
    *("phase", "reason", "auditor_indexes", "uncounted_indexes", "voided_indexes"),
    *("is_passed_by_referee", "has_voided_pass", "needs_repeat", "block_audit_id"),
    *("header_count", "attempt"),
)
get_record = attrgetter(
    *("contribution_id", "signed_header", "accept_index", "unconfirmed_challenges"),
    *("strike_index", "finding"),
)
get_audit = attrgetter("contribution_id", "reason", "assignees", "deadline_ms", "replacement_count")
get_assignment = attrgetter("kind", "assigned_ms", "forces_repeat", "is_expired")
get_enrollment = attrgetter(
    *("public_key", "enroll_index", "is_host", "is_auditor", "credited_round_count"),
    *("first_round", "invite_id", "has_fixed_index"),
    *(f"audits.{name}" for name in ("rank_key", "invite_key", "answer_ms", "latency_ms")),
    *(f"audits.{name}_indexes" for name in ("covered", "final_covered")),
    *(f"audits.{name}_count" for name in ("probation", "unaudited", "pardoned_unaudited")),
    *("audits.executed_step_count", "audits.audited_step_count"),
    *("audits.online_round_count", "audits.first_final_round", "audits.last_final_round"),
)


def list_fields(struct, *omitted_names):
    """The encoding of a dictionary keeps its order, which enters the digests of draws."""
    fields = (item for item in sorted(asdict(struct).items()) if item[0] not in omitted_names)
    return {
        name: sorted(value) if isinstance(value, set) else msgpack.encode(value)
        for name, value in fields
    }


def describe_round(round_, list_withdrawn, extra_fields):
    groups = round_.contributions, round_.abandoned, round_.struck
    audit_names = "rows", "allocation", "removal_counts", "header_counts", "withdrawn"
    set_names = "unselected_hosts", "undrawn_hosts", "required_ids", "backlog_ids"
    return {
        **list_fields(
            round_,
            "audits",
            "contributions",
            "filled_slots",
            "appointed_hosts",
            "abandoned",
            "struck",
            "removed_ids",
        ),
        **list_fields(round_.audits, *audit_names, *set_names),
        **extra_fields,
        "records": [
            [
                (key, *get_record(i), *get_facts(i.audits), set(list_withdrawn(i)))
                for key, i in items
            ]
            for items in (group.items() for group in groups)
        ],
    }


def describe_common(state):
    audits = state.audits
    set_names = "pending", "queues", "undrawn_repeats", "unassigned_ids"
    return {
        **list_fields(state, "audits", "rounds", "participants", "manifest"),
        **list_fields(audits, "table", "pool", *set_names),
        **list_fields(audits.pool, "allocated_counts", "target_shares", "balances"),
        "participants": [(key, get_enrollment(item)) for key, item in state.participants.items()],
        "pending": [
            (get_audit(audit), [(key, get_assignment(i)) for key, i in audit.assignments.items()])
            for audit in audits.iterate_audits()
        ],
        "queues": {index: list(queue) for index, queue in audits.queues.items()},
    }


def describe_state(state):
    table = state.table

    def describe_sets(audits):
        return {
            "allocation": msgpack.encode(audits.allocation),
            "hosts": [audits.list_hosts(i) for i in (RowSet.UNSELECTED, RowSet.UNDRAWN_SAMPLE)],
            "ids": [
                set(table.list_ids(audits.list_members(i)))
                for i in (RowSet.REQUIRED, RowSet.BACKLOG)
            ],
        }

    def get_nonzero(name):
        values = zip(table.participant_rows, table.participants[name].tolist(), strict=True)
        return {index: value for index, value in values if value}

    return describe_common(state) | {
        "rounds": [
            describe_round(item, attrgetter("audits.withdrawn_indexes"), describe_sets(item.audits))
            for item in state.rounds.values()
        ],
        "ordered_ids": [
            table.list_ids(table.list_members(row_set))
            for row_set in (RowSet.UNDRAWN_REPEAT, RowSet.UNASSIGNED)
        ],
        "allocated": [get_nonzero(name) for name in ("drawn_count", "target_share", "balance")],
    }


def describe_frozen_state(state):
    def describe_frozen_round(round_):
        audits = round_.audits

        def list_withdrawn(contribution):
            withdrawn = audits.withdrawn.get(contribution.contribution_id)
            return withdrawn.auditor_indexes if withdrawn else ()

        sets = {
            "allocation": msgpack.encode(audits.allocation),
            "hosts": [list(audits.unselected_hosts), list(audits.undrawn_hosts)],
            "ids": [set(audits.required_ids), set(audits.backlog_ids)],
        }
        return describe_round(round_, list_withdrawn, sets)

    pool = state.audits.pool
    balances = {index: value for index, value in pool.balances.items() if value}
    return describe_common(state) | {
        "rounds": list(map(describe_frozen_round, state.rounds.values())),
        "ordered_ids": [list(state.audits.undrawn_repeats), list(state.audits.unassigned_ids)],
        "allocated": [pool.allocated_counts, pool.target_shares, balances],
    }
