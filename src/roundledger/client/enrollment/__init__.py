"""Invites, sign-up links and profiles: how a key enters a run."""
