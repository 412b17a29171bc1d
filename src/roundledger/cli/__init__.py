"""The roundledger command."""
