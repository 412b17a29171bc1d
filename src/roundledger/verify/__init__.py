"""Export, offline replay and verification of proofs and certificates.

By command:

    export    export, export_directory, ledger_scan, snapshots
    replay    replay, spans, recomputation, jobs, job_runner, task_window
    fetch     fetch, checkpoint_files, model_card
    verify    findings, certificates, proof_files
    proof     downloads
    generate  generation
"""
