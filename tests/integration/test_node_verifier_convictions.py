"""The Node.js verifier finds the final headers despite pardons and rejected evidence."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from roundledger.ledger.admission import Admission, judge_header
from roundledger.protocol import entries
from roundledger.protocol.contributions import hash_header
from roundledger.protocol.encoding import decode, encode
from roundledger.verify.exporting.export_convictions import build_conviction_list, write_convictions
from tests.audits.test_probation import FAULTY, create_script, run_audited_round, start_probation
from tests.compatibility.generate_version2_ledgers import RandomScript
from tests.integration.test_node_verifier import run_node
from tests.replica.test_related_runs import export_successor

__all__ = ["run_node"]  # A fixture.

# The random ledgers have no valid signatures, so this runs only the rules for final rounds.
PROGRAM = """
import { readFileSync } from "node:fs";
import { findContributions } from "./contributions.js";
import { decodeCommands, readConvictions } from "./ledger.js";
import { decode, toHex } from "./primitives.js";
import { findFinalRounds } from "./rounds.js";
const input = readFileSync(`${process.argv[1]}/input`);
const [id, initialCheckpoint, entries, roundCount] = decode(input);
const run = { id, initialCheckpoint, version: 2, isSelective: true };
const commands = decodeCommands(entries);
const { finalizeIndexes } = findFinalRounds(run, commands, roundCount);
const periods = readConvictions(process.argv[1], entries.length);
const rounds = findContributions(run, commands, finalizeIndexes, new Set(), periods);
console.log(rounds.flat().map(toHex).join(" "));
"""


class LeaderScript(RandomScript):
    """Like a leader, it logs only admissible headers, and opens or finalizes no round twice."""

    def append(self, command):
        if isinstance(command, entries.Accept):
            admissions = ((i, judge_header(self.state, i.body)) for i in command.headers)
            headers = tuple(item for item, result in admissions if result is Admission.ADMISSIBLE)
            command = replace(command, headers=headers)
        return super().append(command)

    def repeat_command(self):
        command = decode(self.generator.choice(self.encoded_entries[-60:]), entries.Entry).command
        if not isinstance(command, entries.OpenRound | entries.Seal | entries.Finalize):
            self.append(command)


@pytest.mark.parametrize("seed", range(8))
def test_final_headers_of_a_random_ledger(run_node, tmp_path, seed):
    script = LeaderScript(seed)
    if seed % 2:
        script.apply(entries.ActivateRevision(1))
    script.run_actions(500)
    assert script.state.audits.pardons
    compare_final_headers(run_node, tmp_path, script)


def test_header_that_a_variation_overtook_is_not_final(run_node, tmp_path):
    script = RandomScript(0)
    script.open_round()
    script.accept_hosts([0, 1])
    script.apply(entries.RecordVariation(script.get_header(1, 0)))
    script.accept_hosts([0])
    script.close_round()
    script.settle_rounds()
    assert script.state.final_round == 1
    compare_final_headers(run_node, tmp_path, script)


def test_headers_of_a_key_on_probation_are_final(run_node, tmp_path):
    script = create_script()
    start_probation(script)
    assert FAULTY in run_audited_round(script)
    compare_final_headers(run_node, tmp_path, script)


def find_header(script, contribution):
    entry = decode(script.encoded_entries[contribution.accept_index - 1], entries.Entry)
    headers = (item.body for item in entry.command.headers)
    return next(item for item in headers if item.slot.host_index == contribution.host_index)


def compare_final_headers(run_node, tmp_path, script):
    state = script.state
    inputs = (state.run_id, state.manifest.initial_checkpoint, script.encoded_entries)
    (tmp_path / "input").write_bytes(encode((*inputs, state.final_round)))
    write_convictions(SimpleNamespace(root=tmp_path), build_conviction_list(state))
    result = run_node("--input-type=module", "--eval", PROGRAM, tmp_path)
    assert result.stdout.split() == [
        hash_header(state.run_id, find_header(script, item)).hex()
        for final_round in script.final_rounds
        for item in final_round.contributions
    ], result.stderr


def test_export_carries_the_withdrawal_of_a_retired_parent(run_node, tmp_path):
    result = run_node("verify.js", tmp_path, export_successor(tmp_path).hex())
    assert result.returncode == 3, result.stderr
    assert "withdrawals: 1" in result.stdout and "not checked" not in result.stdout
