"""Audits: what is re-executed, by whom, and what a pass changes.

hooks, commands, finalization    the entry points of the transition
lifecycle                        the phases of a contribution's audit
passes, standing                 what a pass changes, and when it stands
coverage                         the audits that a sampled run adds to its sample
pool, eligibility                whom a draw covers
shares, allocation               with what weight
draw_generator, round_secrets    the draws, given the rounds' secrets
draws, timeouts                  applying their logged results, and taking audits away
draw_inputs, draw_check          the facts that a draw names, and its check against the secret
rechecks, final_audits           final contributions on which a conviction casts doubt
duties                           what auditors and referees should do next
version1                         the draws of version 1 ledgers

The rules that run for every contribution are compiled, and work on `ledger.table`.
"""
