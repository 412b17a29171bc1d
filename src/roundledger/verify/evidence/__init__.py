"""Checks certificates, proofs and statements from the owner's public key."""
