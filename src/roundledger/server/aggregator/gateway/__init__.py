"""The gateways of an aggregator that takes thousands of small uploads per round."""
