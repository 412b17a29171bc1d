"""A participant's roles: host, auditor and party to a dispute."""
