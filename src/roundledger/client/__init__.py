"""Volunteer, auditor and reader clients.

The entry points are `volunteer.join_run` and `connection.connect_run`.

    Roles     participant runs host, auditor and responder, with a context and an executor
    Requests  session fails over and retries for reader, uploads and transfers
    Weights   weights_cache, lineage, weights_files
"""
