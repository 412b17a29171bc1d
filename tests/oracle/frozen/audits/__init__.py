"""Audits: what is re-executed, by whom, and what a pass changes.

hooks, commands      the entry points of the transition
lifecycle            the phases of a contribution's audit
passes, standing     what a pass changes, and when it stands
coverage             the audits that a sampled run adds to its sample
pool, eligibility    whom a draw covers, and with what weight
draw_generator       the draws, given the rounds' secrets
draws, draw_check    applying their logged results, and checking them once a secret is public
rechecks             final contributions that lost their passes
duties               what auditors and referees should do next
version1             the draws of version 1 ledgers
"""
