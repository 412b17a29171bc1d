"""What only the leader does: plan entries from reports, and log the proposals of others."""
