"""Version 1 ledgers draw at the seal, from a public beacon value."""
