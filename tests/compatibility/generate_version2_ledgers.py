"""Records what a release makes of random version 2 ledgers. Run it in a checkout of that release:

PYTHONPATH=. python PATH_OF_THIS_FILE OUTPUT_FILE LEDGER_COUNT [REVISION]

With REVISION, each ledger activates it: at the start, or after half of its actions.
"""

import lzma
import random
import sys
from pathlib import Path

from msgspec.structs import replace

from roundledger.ledger import certification
from roundledger.ledger.audits.duties import group_audit_tasks, list_referee_audits
from roundledger.ledger.conditions import find_open_blocker, find_seal_blocker
from roundledger.ledger.duties import list_struck_checks
from roundledger.protocol import entries, orders
from roundledger.protocol.audits import get_claimed_result
from roundledger.protocol.draws import Recheck, RequestRechecks
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.evidence import EquivocationProof, Verdict
from roundledger.protocol.manifest import MILLION, Coverage
from roundledger.protocol.schedule import Schedule
from roundledger.protocol.signatures import Signed
from roundledger.protocol.takedowns import ChunkRange
from tests.audits.script import AuditScript
from tests.ledger.script import SIGNATURE, build_header, compute_result

HOST_COUNT = 5
CHEATERS = (0, 1)
COLLUDERS = (1000, 1001, 1002)
ACTION_COUNT = 700


def list_voided(state, final_rounds):
    return {
        number: certification.list_voided_contributions(state, number, item.contributions)
        for number, item in enumerate(final_rounds, 1)
    }


def encode_effects(state, outcome, final_rounds):
    """Encode what an entry changed, with the certificate of the latest final round."""
    finalization, unaudited_counts = None, {}
    for final_round in final_rounds:
        certification.add_unaudited_counts(unaudited_counts, final_round)
    if final_rounds:
        voided = list_voided(state, final_rounds)
        finalization = certification.build_finalization(
            state, final_rounds[-1], bytes(32), unaudited_counts, voided
        )
    pending = state.audits.pending.items()
    return encode(
        (
            bool(outcome.rejection),
            state.epoch,
            list(state.convictions.values()),
            sorted((key, audit.reason, list(audit.assignments)) for key, audit in pending),
            state.amended_schedules,
            state.exclusions,
            state.audits.rechecks,
            finalization,
        )
    )


def is_fake(header):
    return get_claimed_result(header.body) != compute_result(header.body.slot)


class RandomScript(AuditScript):
    """Logs honest and hostile entries in a random order, whether or not the ledger accepts them."""

    def __init__(self, seed):
        self.generator, self.steps, self.headers = random.Random(seed), [], {}
        audit = {"repeat_ppm": 200_000, "best_effort": True}
        if seed % 3 == 2:
            audit |= {"sample_ppm": MILLION // 4, "coverage": list(Coverage)[seed // 3 % 3]}
        super().__init__(HOST_COUNT, 4, seed=seed % 2, **audit)

    def append(self, command):
        outcome = super().append(command)
        effects = encode_effects(self.state, outcome, self.final_rounds)
        self.steps.append((self.encoded_entries[-1], effects, outcome.final_round))
        for round_ in self.state.rounds.values():
            for item in round_.contributions.values():
                self.headers[item.accept_index, item.header.slot.host_index] = item.signed_header
        return outcome

    def apply(self, command):
        self.append(command)

    def apply_order(self, action):
        order = orders.Order(self.state.log_index, action)
        self.append(entries.ApplyOrder(Signed(order, SIGNATURE)))

    def run_actions(self, action_count):
        weights = {
            self.advance_round: 30,
            self.run_audits: 30,
            self.run_referee: 12,
            self.finalize_ready_rounds: 12,
            self.challenge_header: 3,
            self.equivocate: 0.7,
            self.pardon_participant: 4,
            self.request_rechecks: 2,
            self.amend_run: 1,
            self.repeat_command: 3,
        }
        for action in self.generator.choices(list(weights), weights.values(), k=action_count):
            self.time_ms += self.generator.randrange(200)
            action()

    def find_final_slot(self, header):
        slot = header.body.slot
        for final_round in self.final_rounds[slot.round_number - 1 : slot.round_number]:
            for item in final_round.contributions:
                if self.headers[item.accept_index, item.host_index] == header:
                    return certification.build_final_slot(self.state, None, item)
        return None

    def advance_round(self):
        state, generator = self.state, self.generator
        if state.current_round is None:
            if find_open_blocker(state) is None:
                self.open_round()
            return
        for round_ in state.open_rounds:
            slots = [(host, host) for host in generator.sample(range(HOST_COUNT), 3)]
            slots += [(host, generator.choice([1, 2])) for host in round_.list_unfilled_hosts()]
            if substituted := tuple(entries.Appointment(*i) for i in slots if i[0] != i[1]):
                self.append(entries.AppointSubstitutes(round_.open_index, substituted))
            self.append(entries.Accept(tuple(self.build_update(round_, *item) for item in slots)))
        round_ = state.current_round
        time_ms = max(self.time_ms, round_.deadline_ms)
        if generator.random() < 0.6 and find_seal_blocker(state, round_, time_ms) is None:
            self.time_ms = time_ms
            self.append(entries.Seal(round_.open_index))
            self.append(self.build_commit())

    def build_update(self, round_, host_index, executor_index):
        slot = replace(self.build_header(host_index).body.slot, round_number=round_.round_number)
        is_faked = executor_index in CHEATERS and self.generator.random() < 0.15
        slot = replace(slot, base_digest=round_.base_digest)
        return build_header(slot, executor_index, "fake" if is_faked else "honest")

    def run_audits(self):
        self.run_planner()
        for index, tasks in group_audit_tasks(self.state).items():
            for task in tasks[: self.generator.randrange(4)]:
                if is_fake(task.header) and index not in COLLUDERS:
                    command = self.build_challenge(index, task.header)
                    if self.append(entries.ConfirmChallenge(command.challenge)).rejection:
                        self.append(command)
                elif audit := self.state.audits.pending.get(task.contribution_id):
                    self.pass_audit(audit, index)

    def run_referee(self):
        state = self.state
        headers = [dispute.challenge.body.header for dispute in state.disputes]
        headers += [
            item.header for item in (*list_struck_checks(state), *list_referee_audits(state))
        ]
        for header in self.generator.sample(headers, min(4, len(headers))):
            if self.generator.random() < 0.02:
                self.append(entries.RecordVariation(header))
            elif not is_fake(header) or self.append(self.build_proved_verdict(header)).rejection:
                verdict = Verdict(header, (), compute_result(header.body.slot))
                if self.append(entries.RecordVerdict(verdict)).rejection:
                    self.append(entries.RecordVerdict(verdict, self.find_final_slot(header)))

    def challenge_header(self):
        """Challenge a fake, most often a final one, or falsely a correct header."""
        headers = list(self.headers.values())
        final_fakes = list(filter(self.find_final_slot, filter(is_fake, headers)))
        if headers := final_fakes[-3:] * 10 + headers[-30:]:
            header = self.generator.choice(headers)
            index, variant = (1003, "honest") if is_fake(header) else (1001, "false")
            self.append(self.build_challenge(index, header, variant, self.find_final_slot(header)))

    def equivocate(self):
        if self.headers:
            slot = self.generator.choice(list(self.headers.values())[-20:]).body.slot
            index = self.generator.choice((*CHEATERS, *COLLUDERS))
            proof = EquivocationProof(*(build_header(slot, index, variant) for variant in "ab"))
            self.append(entries.RecordEquivocation(proof))

    def pardon_participant(self):
        index = self.generator.choice([*self.state.convictions, *self.state.convictions, 0])
        self.apply_order(orders.Pardon((index,)))
        self.append(entries.UpdateAuditors(online=tuple(self.auditors)))

    def request_rechecks(self):
        voided = (i for items in list_voided(self.state, self.final_rounds).values() for i in items)
        if headers := [self.headers[item.accept_index, item.host_index] for item in voided]:
            self.append(RequestRechecks(tuple(Recheck(header, ()) for header in headers[:3])))

    def amend_run(self):
        generator, policy = self.generator, self.state.audits.policy
        start, index = generator.randrange(4), generator.choice((4, 1002))
        actions = (
            orders.AmendSchedule(Schedule(generator.randint(1, 9), generator.randrange(MILLION))),
            orders.AmendTiming(generator.randint(500, 1500), 3000, 100, 2000, 1000),
            orders.AmendAuditPolicy(replace(policy, repeat_ppm=generator.randrange(MILLION // 2))),
            orders.ExcludeData((ChunkRange(start, start + 1),), 8),
            orders.Revoke((index,)),
            orders.Reinstate((4, 1002)),
        )
        self.apply_order(generator.choice(actions))

    def repeat_command(self):
        """A leader may log an entry whose precondition does not hold."""
        command = decode(self.generator.choice(self.encoded_entries[-60:]), entries.Entry).command
        if not isinstance(command, entries.Seal):
            self.append(command)


def record_ledger(seed, revision=0):
    script = RandomScript(seed)
    unrevised_count = ACTION_COUNT // 2 if seed % 4 == 3 else 0
    script.run_actions(unrevised_count)
    if revision:
        script.append(entries.ActivateRevision(revision))
    script.run_actions(ACTION_COUNT - unrevised_count)
    return script.keyed_run.run.signed_manifest, script.steps


if __name__ == "__main__":
    ledger_count, *revision = map(int, sys.argv[2:])
    ledgers = [record_ledger(seed, *revision) for seed in range(ledger_count)]
    Path(sys.argv[1]).write_bytes(lzma.compress(encode(ledgers)))
