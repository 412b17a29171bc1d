"""Honest hosts and auditors that cost the load generator a fraction of a real client's CPU.

They speak the real HTTP API with their own keys, and execute every slot that they sign. They hold
no weights, hedge no request, and become real clients for a dispute. See journal/lean-clients.md.
"""
