"""Compare the referee's CPU time in a dispute with one full re-execution, and size the proofs."""

import os

# BLAS reads this when NumPy is imported. Only this thread's CPU time is measured.
os.environ["OPENBLAS_NUM_THREADS"] = "1"

import statistics
import time
from random import Random
from typing import NamedTuple

from benchmarks.reporting import create_parser, print_result, summarize_samples
from roundledger.dispute.credentials import GameCredentials
from roundledger.dispute.game import Game
from roundledger.dispute.proofs import verify_fraud_proof
from roundledger.harness.faulty_program import corrupt_operation
from roundledger.protocol.api.disputes import MoveRequest, PartyCredential
from roundledger.protocol.audits import Challenge
from roundledger.protocol.digests import DIGEST_BYTES
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.manifest import Policy
from tests.support.games import EXECUTOR, GameFixture, play_game


class Transcript(NamedTuple):
    operation_name: str
    challenge: Challenge
    # The request bodies of each exchange, by party index.
    exchanges: list[dict[int, bytes]]


def record_dispute(fixture: GameFixture, position: tuple[int, int]) -> Transcript:
    programs = corrupt_operation(fixture.program, *position), fixture.program
    exchanges = []

    def record_moves(question, answers):
        exchanges.append({})
        for index, answer in answers.items():
            credential = PartyCredential(index, bytes(DIGEST_BYTES))
            move = MoveRequest(fixture.keyed_run.sign_as(index, credential), question, answer)
            exchanges[-1][index] = encode(move)
        return answers

    play_game(*fixture.create_game(*programs), record_moves)
    challenge = fixture.build_challenge(*map(fixture.compute_result, programs))
    return Transcript(fixture.program.graph.get_operation(*position).name, challenge, exchanges)


def measure_dispute(fixture: GameFixture, transcript: Transcript) -> dict[str, float]:
    """Time the referee alone on recorded moves: decoding, credentials and the game."""
    run_id, program = fixture.run.run_id, fixture.program
    exchanges = transcript.exchanges
    start = time.thread_time()
    game = Game(fixture.run, program, transcript.challenge, fixture.public_keys)
    credentials = GameCredentials(run_id, fixture.public_keys)
    for bodies in exchanges:
        moves = {index: decode(body, MoveRequest) for index, body in bodies.items()}
        for move in moves.values():
            credentials.verify_move(move)
        game.advance({index: move.answer for index, move in moves.items()})
    referee_seconds = time.thread_time() - start

    expected = [(EXECUTOR, transcript.operation_name)]
    if [(proof.party_index, proof.operation_name) for proof in game.fraud_proofs] != expected:
        raise SystemExit(f"the game did not find {expected}: {game.abort_reason}")
    verify_fraud_proof(run_id, program, game.fraud_proofs[0], fixture.public_keys[EXECUTOR])
    start = time.thread_time()
    fixture.compute_result(program)
    reexecution_seconds = time.thread_time() - start
    return {
        "referee_ms": 1000 * referee_seconds,
        "reexecution_ms": 1000 * reexecution_seconds,
        "referee_share": referee_seconds / reexecution_seconds,
        "exchange_count": game.exchange_count,
        "received_bytes": sum(len(body) for bodies in exchanges for body in bodies.values()),
        "proof_bytes": len(encode(game.fraud_proofs[0])),
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--local-steps", type=int, default=32, help="SGD steps per contribution")
    parser.add_argument("--arity", type=int, default=Policy().dispute_arity, help="parts per split")
    parser.add_argument("--faults", type=int, default=100, help="randomly chosen operations")
    options = parser.parse_args()
    policy = Policy(dispute_arity=options.arity)
    fixture = GameFixture("decoder", {"local_steps": options.local_steps}, policy)
    positions = fixture.list_positions()
    chosen_positions = Random(0).sample(positions, min(options.faults, len(positions)))
    # The parties finish first, or the referee would be charged for cleaning up their heap.
    transcripts = [record_dispute(fixture, item) for item in (*chosen_positions, positions[-1])]
    measure_dispute(fixture, transcripts[0])  # Builds the decoders.
    *samples, encode_sample = (measure_dispute(fixture, item) for item in transcripts)
    result = {
        "step_count": fixture.program.step_count,
        "operation_count": len(positions),
        "mean_referee_share": statistics.mean(sample["referee_share"] for sample in samples),
        **{name: summarize_samples([sample[name] for sample in samples]) for name in samples[0]},
        # Encoding reads two whole parameter vectors, so it has the largest witness.
        "encode_operation": encode_sample,
    }
    print_result(result, options.json)


if __name__ == "__main__":
    main()
