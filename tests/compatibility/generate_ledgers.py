"""Records what release 0.1.0 makes of random ledgers. Run it in a checkout of commit 4a58692:

PYTHONPATH=. python PATH_OF_THIS_FILE OUTPUT_FILE LEDGER_COUNT
"""

import lzma
import random
import sys
from pathlib import Path

from roundledger.protocol import entries
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.manifest import Coverage
from tests.ledger import test_random_histories as histories
from tests.ledger.script import LedgerScript


class RecordingScript(LedgerScript):
    def __init__(self, *arguments, **options):
        self.steps, self.final_fakes = [], []
        super().__init__(*arguments, **options)

    def append(self, command):
        outcome, state = super().append(command), self.state
        audits = sorted((key, audit.reason, audit.assignees) for key, audit in state.audits.items())
        effects = (bool(outcome.rejection), state.epoch, list(state.convictions), audits)
        self.steps.append((self.encoded_entries[-1], encode(effects), outcome.final_round))
        return outcome


def append_untimely_command(script, generator):
    """A leader may log an entry whose precondition does not hold."""
    command = decode(generator.choice(script.encoded_entries[-30:]), entries.Entry).command
    oldest = script.state.oldest_round
    if oldest and oldest.seal_index and generator.random() < 0.5:
        command = entries.Finalize(oldest.seal_index)
    if not isinstance(command, entries.Seal):
        script.append(command)


def record_ledger(seed):
    generator = random.Random(seed)
    audit = {"coverage": list(Coverage)[seed % 3], "screen_count": 1, "repeat_ppm": 300_000}
    script = RecordingScript(
        histories.HOST_COUNT,
        auditors=(histories.FALSE_CHALLENGER, 6, 20),
        audit=audit | {"best_effort": seed % 2 == 0},
        last_round=histories.LAST_ROUND,
        history_bound=5,
    )
    actions = (histories.advance_round, histories.settle_dispute, histories.finalize_rounds)
    actions += (histories.run_audits, histories.run_audits, append_untimely_command)
    while not script.state.is_run_complete:
        script.time_ms += generator.randrange(100)
        generator.choice(actions)(script, generator)
    return script.keyed_run.run.signed_manifest, script.steps


if __name__ == "__main__":
    ledgers = [record_ledger(seed) for seed in range(int(sys.argv[2]))]
    Path(sys.argv[1]).write_bytes(lzma.compress(encode(ledgers)))
