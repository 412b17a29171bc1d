"""Every endpoint, with its request and reply types."""
