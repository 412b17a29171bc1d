"""A hand-written ledger whose audits the production planner of its version draws."""

from msgspec.structs import asdict, replace

from roundledger.ledger.audits.duties import group_audit_tasks, list_referee_audits
from roundledger.ledger.state import create_state
from roundledger.planning.audit_planner import create_audit_planner
from roundledger.planning.substitutes import SubstitutePlanner
from roundledger.protocol import entries
from roundledger.protocol.api.participation import Presence
from roundledger.protocol.draws import DrawAudits
from roundledger.protocol.encoding import decode
from roundledger.protocol.manifest import MILLION, PolicyV2, Rederivation
from tests.ledger.script import POLICY, SAMPLE_ONLY, LedgerScript, build_cached_run

FIRST_AUDITOR = 1000


class AuditScript(LedgerScript):
    """Audits every contribution unless `audit_fields` say otherwise. All auditors are online."""

    def __init__(
        self, host_count, auditor_count, version=2, seed=0, keyed_run=None, **audit_fields
    ):
        super().__init__(0, auditors=())
        policy = replace(
            POLICY, audit=replace(SAMPLE_ONLY, **{"sample_ppm": MILLION} | audit_fields)
        )
        if version == 2:
            policy = PolicyV2(**asdict(policy), rederivation=Rederivation.SELECTIVE)
        self.keyed_run = keyed_run or build_cached_run(policy, seed=seed)
        self.state = create_state(self.keyed_run.run)
        self.substitutes = SubstitutePlanner(self.state)
        self.planner = create_audit_planner(self.state, [self.keyed_run.beacon])
        self.auditors = list(range(FIRST_AUDITOR, FIRST_AUDITOR + auditor_count))
        for index in (*range(host_count), *self.auditors):
            self.enroll(index, is_host=index < FIRST_AUDITOR, is_auditor=index >= FIRST_AUDITOR)
        self.connect_auditors(self.auditors)

    def append(self, command):
        outcome = super().append(command)
        self.planner.observe_entry(outcome)
        return outcome

    def connect_auditors(self, indexes):
        for index in indexes:
            self.planner.add_presence(Presence(index, 8, False))
        self.run_planner()

    def disconnect_auditors(self, indexes):
        for index in indexes:
            self.planner.remove_presence(Presence(index, 8, False))
        self.run_planner()

    def run_planner(self):
        while commands := self.planner.plan_commands(self.time_ms):
            for command in commands:
                self.apply(command)

    def reveal_beacon(self):
        self.run_planner()

    def advance_time(self, duration_ms, step_ms=250):
        for _ in range(duration_ms // step_ms):
            self.time_ms += step_ms
            self.run_planner()

    def get_contribution(self, round_number, host_index):
        return self.state.rounds[round_number].contributions[host_index]

    def get_audit(self, round_number, host_index):
        return self.state.audits.pending[
            self.get_contribution(round_number, host_index).contribution_id
        ]

    def list_draws(self, kind=None):
        commands = (decode(entry, entries.Entry).command for entry in self.encoded_entries)
        draws = (draw for item in commands if isinstance(item, DrawAudits) for draw in item.draws)
        return [draw for draw in draws if kind in (None, draw.kind)]

    def answer_audits(self, is_answered=lambda auditor_index, task: True):
        """Pass the selected tasks until the planner adds no more."""
        while True:
            self.run_planner()
            queues = group_audit_tasks(self.state).items()
            answers = [(i, task) for i, tasks in queues for task in tasks if is_answered(i, task)]
            if not answers:
                return
            for index, task in answers:
                if audit := self.state.audits.pending.get(task.contribution_id):
                    self.pass_audit(audit, index)

    def pass_all_audits(self):
        self.answer_audits()
        for task in list_referee_audits(self.state):
            self.reexecute_header(task.header)

    def get_finality_code(self):
        self.run_planner()
        if code := super().get_finality_code():
            return code
        blocker = self.planner.find_finality_blocker(self.state.oldest_round)
        return blocker and blocker.code
