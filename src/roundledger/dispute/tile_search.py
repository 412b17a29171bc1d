"""The part of the game that descends from one operation to the first differing leaf of its output.

No answer needs a signature: each one must hash to a digest that follows from the party's claim.
"""

from collections.abc import Mapping, Sequence

from roundledger.dispute.proofs import GameAbortedError, attribute_errors
from roundledger.protocol.api.disputes import (
    SUBTREE_DEPTH,
    LeafQuestion,
    SubtreeAnswer,
    SubtreeQuestion,
)
from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import decode_canonical, encode
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.evidence import MAX_WITNESS_BYTES
from roundledger.protocol.games import GameOutcome
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.training.hash_tree import list_descendants
from roundledger.training.program import Program
from roundledger.training.tiles import TileInputs, TileWitness, ValueTree, execute_leaf
from roundledger.training.trace import hash_state


class TileSearch:
    def __init__(
        self,
        program: Program,
        slot: Slot,
        position: tuple[int, int],
        end_states: Mapping[int, Sequence[Digest]],
    ) -> None:
        """`end_states` has each party's states before and after the operation at `position`."""
        self._program = program
        self._slot = slot
        self._position = position
        self._end_states = end_states
        self._operation = program.graph.get_operation(*position)
        self._tree = ValueTree(self._operation.output_type)
        self._node = self._tree.root
        # By party index: its digest of each node that it has been asked about.
        self._digests: dict[int, dict[range, Digest]] = {party: {} for party in end_states}

    def build_question(self) -> SubtreeQuestion:
        return SubtreeQuestion(*self._position, self._node.start, self._node.stop)

    def narrow_node(self, answers: Mapping[int, SubtreeAnswer]) -> SubtreeQuestion | LeafQuestion:
        nodes = list_descendants(self._node, SUBTREE_DEPTH)
        for party_index, answer in answers.items():
            with attribute_errors(party_index):
                self._record_answer(ParticipantIndex(party_index), nodes, answer)
        first, second = self._digests.values()
        node = next((node for node in nodes if first[node] != second[node]), None)
        if node is None:
            raise VerificationError(f"the states differ, but not in {self._operation.name!r}")
        self._node = node
        return self.build_question() if len(node) > 1 else LeafQuestion(*self._position, node.start)

    def build_witnesses(self, encoded_inputs: bytes) -> dict[int, bytes]:
        """Compute the leaf, and return a `TileWitness` for each party that claimed another."""
        inputs, leaf = decode_canonical(encoded_inputs, TileInputs), self._node
        agreed_state, _ = next(iter(self._end_states.values()))
        true_digest = execute_leaf(
            self._program, self._slot, self._position, agreed_state, leaf.start, inputs
        )
        witnesses = {
            party_index: encode(TileWitness(inputs, self._tree.build_claim(leaf.start, digests)))
            for party_index, digests in self._digests.items()
            if digests[leaf] != true_digest
        }
        if any(len(witness) > MAX_WITNESS_BYTES for witness in witnesses.values()):
            message = f"the witness exceeds {MAX_WITNESS_BYTES} bytes"
            raise GameAbortedError(message, GameOutcome.OVERSIZED_WITNESS)
        return witnesses

    def _record_answer(
        self, party_index: ParticipantIndex, nodes: list[range], answer: SubtreeAnswer
    ) -> None:
        known = self._digests[party_index]
        if not known:
            known[self._node] = self._open_output(party_index, answer.state)
        digests = dict(zip(nodes, answer.digests, strict=False))
        if (
            len(answer.digests) != len(nodes)
            or self._tree.combine_digests(self._node, digests) != known[self._node]
        ):
            raise VerificationError(f"party {party_index} cannot open the leaves in {self._node}")
        known.update(digests)

    def _open_output(self, party_index: ParticipantIndex, state: Sequence[Digest]) -> Digest:
        graph, (step_index, operation_index) = self._program.graph, self._position
        names = graph.get_live_names(step_index, operation_index + 1)
        digests = dict(zip(names, state, strict=False))
        _, claimed_state = self._end_states[party_index]
        if (
            len(state) != len(names)
            or hash_state(graph, step_index, operation_index + 1, digests) != claimed_state
        ):
            raise VerificationError(f"party {party_index} cannot open the state that it claimed")
        return digests[self._operation.name]
