"""The table that holds the contributions of the non-final rounds, and the facts about each key.

layout         the columns and their codes
storage        the arrays: growth and the removal of a final round
compilation    the decorators of the compiled rules
operations     sets and segments, inside compiled rules
hashing        checksums and secret numbers, inside compiled rules
views          one row as an object, for the code that is not compiled
mappings       slots, sets and queues as dictionaries of views
encoding       snapshots of a structure with a table

It contains no rule. See journal/contribution-table.md.
"""
