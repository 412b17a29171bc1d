"""A check that executes the wrong release of a program would accuse honest participants."""

from roundledger.protocol.manifest import Manifest
from roundledger.training.program import Program
from roundledger.training.registry import load_program
from roundledger.training.self_test import verify_program


def load_verified_program(manifest: Manifest) -> Program:
    program = load_program(manifest.recipe)
    if manifest.program_digest is not None:
        verify_program(program, manifest.program_digest)
    return program
