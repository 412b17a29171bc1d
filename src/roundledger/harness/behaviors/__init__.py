"""Declarative deviations from the honest client.

To add one, subclass `base.Behavior` with a new tag and list it in `AnyBehavior`.
"""

from roundledger.harness.behaviors.availability import Leave, Straggle
from roundledger.harness.behaviors.hosts import CorruptOperation, Equivocate

AnyBehavior = CorruptOperation | Equivocate | Leave | Straggle

__all__ = ["AnyBehavior", "CorruptOperation", "Equivocate", "Leave", "Straggle"]
