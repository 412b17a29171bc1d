"""The true result of every slot and round, in every lineage, computed in one process."""

import copy

from roundledger.protocol.amendments import NO_AMENDMENTS
from roundledger.protocol.audits import get_claimed_result
from roundledger.protocol.digests import hash_object
from roundledger.protocol.groups import format_aggregator_names
from roundledger.training.aggregation import build_initial_state
from roundledger.training.execution import Execution
from roundledger.training.registry import load_program
from roundledger.training.sequential import SequentialRun
from tests.simulation.added_data import join_datasets
from tests.simulation.checkers import require_condition


def _read_states(keyed_run):
    """Return those that a successor inherits, which are verified against its manifest."""
    manifest = keyed_run.run.manifest
    return keyed_run.directory and [
        build_initial_state(manifest.recipe, keyed_run.open_initial_files(names[0])(index))
        for index, names in enumerate(map(format_aggregator_names, manifest.stripe_groups))
    ]


class Oracle:
    def __init__(self, keyed_run):
        self._run = keyed_run.run
        # The current lineage, by round number.
        recipe, dataset = self._run.manifest.recipe, join_datasets(keyed_run.text)
        self.lineage = [SequentialRun(recipe, dataset, initial_states=_read_states(keyed_run))]
        # By the number of the following round and the weights digest.
        self._bases = {(1, self.lineage[0].weights.digest): self.lineage[0]}
        self._results = {}
        # Those of the model. A round's amendments are fixed once it has opened.
        self.amendments = NO_AMENDMENTS
        self.is_upper_slot = lambda round_number, host_index: False
        # (first round, schedule) of each amendment.
        self.schedules = ()
        # What clients uploaded, true or not, by header and stripe index.
        self.uploads = {}

    def observe_upload(self, upload):
        if upload.payload:
            self.uploads.setdefault((upload.header.body, upload.proof.leaf_index), upload)

    def list_payloads(self, header):
        stripe_indexes = range(self._run.manifest.recipe.stripe_count)
        return tuple(self.get_payload(header, index) for index in stripe_indexes)

    def get_payload(self, header, stripe_index):
        upload = self.uploads.get((header, stripe_index))
        require_condition(upload, "P1", "stripe %d of %s was never uploaded", stripe_index, header)
        return bytes(upload.payload)

    def compute_result(self, slot):
        if slot not in self._results:
            base = self._bases[slot.round_number, slot.base_digest]
            base.amendments = self.amendments
            is_upper = self.is_upper_slot(slot.round_number, slot.host_index)
            execution = base.execute_slot(slot.host_index, is_upper)
            self._results[slot] = execution.compute_result(self._run.run_id, slot)
        return self._results[slot]

    def is_fake(self, header):
        return get_claimed_result(header) != self.compute_result(header.slot)

    def commit_round(self, round_number, headers):
        """Make the round the head of the lineage, and return its stripe results."""
        del self.lineage[round_number:]
        head = copy.copy(self.lineage[-1])
        if schedules := [item for number, item in self.schedules if number <= round_number]:
            head.program = load_program(self._run.manifest.recipe.append_schedules(schedules))
        results = head.apply_executions(map(self._build_execution, headers))
        self.lineage.append(head)
        self._bases[round_number + 1, head.weights.digest] = head
        return tuple(results)

    def _build_execution(self, header):
        payloads = self.list_payloads(header)
        return Execution(payloads, tuple(map(hash_object, payloads)), header.update_digest, ())
