"""Publishes deltas and compact weights in a public bucket, from which clients download them."""
