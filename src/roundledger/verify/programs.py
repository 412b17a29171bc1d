"""A check that executes the wrong release of a program would accuse honest participants."""

from roundledger.protocol.manifest import Manifest
from roundledger.storage.installed_programs import verify_behavior
from roundledger.training.program import Program
from roundledger.training.registry import load_program


def load_verified_program(manifest: Manifest) -> Program:
    program = load_program(manifest.recipe)
    if manifest.program_digest is not None:
        verify_behavior(program, manifest.program_digest)
    return program
