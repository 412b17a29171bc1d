"""The table that holds the contributions of the non-final rounds, and the facts about each key.

layout         the columns and their codes
storage        the arrays: growth, the removal of a final round, and their encoding
compilation    the decorators of the compiled rules
operations     sets and segments, inside compiled rules
hashing        checksums and secret numbers, inside compiled rules
views          one row as an object, for the code that is not compiled

It contains no rule. See journal/contribution-table.md.
"""
