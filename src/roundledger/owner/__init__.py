"""What the owner does offline: run files, keys, invites, orders and node directories."""
