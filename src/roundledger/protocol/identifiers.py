"""Distinct types for the integers that name things, so that the type checker catches a mix-up.

A field that is decoded from untrusted bytes uses the `...Field` alias, which adds the bounds.
"""

from typing import Annotated, NewType

from msgspec import Meta

from roundledger.protocol.encoding import MAX_INTEGER

# Round 0 stands for the initial checkpoint.
RoundNumber = NewType("RoundNumber", int)
LogIndex = NewType("LogIndex", int)
ParticipantIndex = NewType("ParticipantIndex", int)
ContributionId = NewType("ContributionId", int)

_BOUNDS = Meta(ge=0, le=MAX_INTEGER)
RoundField = Annotated[RoundNumber, _BOUNDS]
PositiveRoundField = Annotated[RoundNumber, Meta(ge=1, le=MAX_INTEGER)]
LogIndexField = Annotated[LogIndex, _BOUNDS]
ParticipantField = Annotated[ParticipantIndex, _BOUNDS]
ContributionField = Annotated[ContributionId, _BOUNDS]
