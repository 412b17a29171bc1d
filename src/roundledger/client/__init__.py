"""Volunteer, auditor and reader clients."""
