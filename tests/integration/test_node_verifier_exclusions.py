"""The Node.js verifier accepts headers and passes whose signatures name exclusions."""

from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.encoding import encode
from tests.integration.test_node_verifier import run_node
from tests.ledger.script import POLICY, build_cached_run

__all__ = ["run_node"]  # A fixture.

PROGRAM = """
import { decode, verifySigned } from "./primitives.js";
const [runId, signed, key] = decode(Buffer.from(process.argv[1], "hex"));
verifySigned(runId, "header", signed, key);
"""


def test_signature_covers_the_digest_of_the_exclusions(run_node):
    keyed_run = build_cached_run(POLICY)
    run_id, key = keyed_run.run.run_id, keyed_run.get_participant_key(0)
    header = Header(Slot(1, bytes(32), 0), 0, bytes(32), bytes(32))
    signature = key.sign(run_id, header, bytes([1]) * 32).signature
    for suffix in (signature[64:], b"", bytes(32)):
        data = encode((run_id, (header, signature[:64] + suffix), key.public_key))
        result = run_node("--input-type=module", "--eval", PROGRAM, data.hex())
        assert (result.returncode == 0) == (suffix == signature[64:]), result.stderr
