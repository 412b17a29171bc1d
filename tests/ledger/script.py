"""Writes a ledger by hand, one command at a time, with made-up digests."""

from functools import cache

from msgspec.structs import replace

from roundledger.ledger.conditions import find_finality_blocker
from roundledger.ledger.state import create_state, decode_state, encode_state
from roundledger.ledger.transition import apply_entry
from roundledger.planning.audits.version1 import needs_beacon, plan_audits
from roundledger.planning.substitutes import SubstitutePlanner
from roundledger.protocol import entries
from roundledger.protocol.audits import AuditPass, Challenge, SlotResult
from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.contributions import Header, Slot, hash_header
from roundledger.protocol.digests import hash_values
from roundledger.protocol.encoding import encode
from roundledger.protocol.evidence import EquivocationProof, FraudProof, TraceClaim, Verdict
from roundledger.protocol.manifest import AuditPolicy, Coverage, Policy
from roundledger.protocol.orders import Order
from roundledger.protocol.signatures import Signed
from tests.support.runs import build_test_run

ROUND_MS = 1000
AUDITORS = (1000, 1001, 1002)
SAMPLE_ONLY = AuditPolicy(screen_count=0, coverage=Coverage.NONE, repeat_ppm=0, best_effort=False)
POLICY = Policy(
    round_ms=ROUND_MS,
    window_ms=4 * ROUND_MS,
    substitute_timeout_ms=100,
    audit_timeout_ms=2 * ROUND_MS,
    audit=SAMPLE_ONLY,
)
# The transition does not check signatures.
SIGNATURE = bytes(64)

build_cached_run = cache(build_test_run)


def compute_result(slot, variant="honest"):
    return SlotResult(hash_values("update", slot, variant), hash_values("trace", slot, variant))


def build_header(slot, executor_index, variant="honest"):
    result = compute_result(slot, variant)
    header = Header(slot, executor_index, result.update_digest, result.trace_commitment)
    return Signed(header, SIGNATURE)


class LedgerScript:
    def __init__(
        self, host_count=4, auditors=AUDITORS, audit=None, seed=0, defaults=POLICY, **policy
    ):
        policy = replace(defaults, audit=replace(SAMPLE_ONLY, **(audit or {})), **policy)
        self.keyed_run = build_cached_run(policy, seed=seed)
        self.state = create_state(self.keyed_run.run)
        self.substitutes = SubstitutePlanner(self.state)
        self.encoded_entries = []
        self.final_rounds = []
        self.time_ms = 0
        for index in sorted({*range(host_count), *auditors}):
            self.enroll(index, is_host=index < host_count, is_auditor=index in auditors)

    def append(self, command):
        self.encoded_entries.append(encode(entries.Entry(self.time_ms, command)))
        outcome = apply_entry(self.state, self.encoded_entries[-1])
        if isinstance(command, entries.Accept):
            self.substitutes.record_headers(command.headers)
        if outcome.final_round:
            self.final_rounds.append(outcome.final_round)
        return outcome

    def apply(self, command):
        outcome = self.append(command)
        assert outcome.rejection is None, outcome.rejection

    def expect_rejection(self, command, text):
        """Check that `command` is rejected with `text` and moves only the chain and the time."""
        before = decode_state(encode_state(self.state))
        rejection = self.append(command).rejection
        assert text in (rejection or "accepted"), rejection
        state = self.state
        assert state == replace(
            before, log_index=state.log_index, chain_digest=state.chain_digest, time_ms=self.time_ms
        )

    def enroll(self, index, **roles):
        self.apply(entries.Enroll(self.keyed_run.build_enrollment(index, **roles)))

    def apply_order(self, action):
        self.apply(entries.ApplyOrder(Signed(Order(len(self.state.orders) + 1, action), SIGNATURE)))

    def open_round(self):
        self.apply(entries.OpenRound(self.state.head_round + 1))
        return self.state.open_round

    def build_header(self, host_index, variant="honest", executor_index=None):
        round_ = self.state.open_round
        slot = Slot(round_.round_number, round_.base_digest, host_index)
        return build_header(slot, host_index if executor_index is None else executor_index, variant)

    def get_header(self, round_number, host_index):
        return self.state.rounds[round_number].contributions[host_index].signed_header

    def accept_hosts(self, hosts=None, fakes=()):
        hosts = sorted(self.state.active_hosts) if hosts is None else hosts
        headers = (self.build_header(host, "fake" if host in fakes else "honest") for host in hosts)
        self.apply(entries.Accept(tuple(headers)))

    def appoint_substitutes(self, candidates, offline=()):
        live_indexes = self.state.participants.keys() - offline
        commands = list(self.substitutes.plan_commands(self.time_ms, candidates, live_indexes))
        for command in commands:
            self.apply(command)
        return tuple(item for command in commands for item in command.appointments)

    def seal_round(self):
        round_ = self.state.open_round
        if not round_.has_roster:
            self.time_ms = max(self.time_ms, round_.deadline_ms)
        self.apply(entries.Seal(round_.open_index))

    def build_commit(self):
        round_ = self.state.current_round
        updates = sorted(item.header.update_digest for item in round_.contributions.values())
        digest = hash_values("result", round_.base_digest, updates)
        return entries.Commit(round_.seal_index, (StripeResult(digest, digest, digest, digest),))

    def reveal_beacon(self):
        if needs_beacon(self.state, self.time_ms):
            value = self.keyed_run.beacon.compute_value(self.state.audits.beacon_position + 1)
            self.apply(entries.RevealBeacon(value))

    def close_round(self, screened_hosts=()):
        round_ = self.state.open_round
        self.seal_round()
        self.reveal_beacon()
        self.apply(self.build_commit())
        if not round_.audits.is_screened:
            self.apply(entries.RecordScreens(round_.seal_index, tuple(screened_hosts)))

    def run_rounds(self, round_count=1, hosts=None, fakes=(), screened_hosts=()):
        for _ in range(round_count):
            self.open_round()
            self.accept_hosts(hosts, fakes)
            self.close_round(screened_hosts)

    def assign_audits(self, auditors=None, capacity=64):
        auditors = self.state.active_auditors if auditors is None else auditors
        if command := plan_audits(self.state, self.time_ms, dict.fromkeys(auditors, capacity)):
            self.apply(command)

    def pass_audit(self, audit, auditor_index=None):
        auditor_index = audit.assignees[-1] if auditor_index is None else auditor_index
        header_digest = hash_header(self.state.run_id, audit.signed_header.body)
        audit_pass = AuditPass(auditor_index, audit.contribution_id, header_digest, bytes(32))
        self.apply(entries.RecordPasses((Signed(audit_pass, SIGNATURE),)))

    def pass_all_audits(self):
        while True:
            self.reveal_beacon()
            self.assign_audits()
            audits = [audit for audit in self.state.audits.pending.values() if audit.assignees]
            if not audits:
                return
            for audit in audits:
                self.pass_audit(audit)

    def get_finality_code(self):
        oldest = self.state.rounds[self.state.final_round + 1]
        blocker = find_finality_blocker(self.state, oldest, self.time_ms)
        return blocker and blocker.code

    def finalize_ready_rounds(self):
        while self.state.rounds and self.get_finality_code() is None:
            self.apply(entries.Finalize(self.state.rounds[self.state.final_round + 1].seal_index))
            self.reveal_beacon()

    def settle_rounds(self):
        """Let every window elapse, pass every audit and finalize whatever can be."""
        self.time_ms += self.state.policy.window_ms
        for _ in range(len(self.state.rounds)):
            self.pass_all_audits()
            self.finalize_ready_rounds()

    def build_challenge(self, challenger_index, header, variant="honest", final_slot=None):
        challenge = Challenge(challenger_index, header, compute_result(header.body.slot, variant))
        return entries.OpenDispute(Signed(challenge, SIGNATURE), final_slot)

    def reexecute_header(self, header):
        self.apply(entries.RecordVerdict(Verdict(header, (), compute_result(header.body.slot))))

    def build_proved_verdict(self, header):
        """The transition does not check fraud proofs."""
        claim = TraceClaim(header.body.executor_index, header.body.slot, 0, (), ())
        proof = FraudProof("operation", 0, Signed(claim, SIGNATURE), b"")
        return entries.RecordVerdict(Verdict(header, (proof,), None))

    def convict_participant(self, index, round_number=1):
        """Convict by an equivocation on a slot that no round holds."""
        slot = Slot(round_number, bytes(32), index)
        proof = EquivocationProof(build_header(slot, index, "a"), build_header(slot, index, "b"))
        self.apply(entries.RecordEquivocation(proof))
