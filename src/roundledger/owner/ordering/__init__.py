"""Signs orders and invites, and submits each order exactly once."""
