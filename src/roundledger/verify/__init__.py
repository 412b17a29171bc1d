"""Export, offline replay and verification of proofs and certificates."""
