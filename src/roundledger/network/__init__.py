"""HTTP for clients, authenticated frames between nodes, and TLS for both."""
