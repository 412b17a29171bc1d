"""The endpoints that a replica serves to participants, readers and other nodes."""
