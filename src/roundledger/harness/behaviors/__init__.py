"""Declarative deviations from the honest client. docs/reference/loadtest.md lists them.

To add one, subclass `base.Behavior` with a new tag and list it in `AnyBehavior`.
"""

from roundledger.harness.behaviors.auditors import (
    ChallengeFalsely,
    CopyPasses,
    GuessPasses,
    IgnoreAudits,
    PassFakes,
    ResendPasses,
)
from roundledger.harness.behaviors.availability import (
    IgnoreSubstitutions,
    Leave,
    SkipRounds,
    Straggle,
)
from roundledger.harness.behaviors.disputes import (
    AuditHost,
    ContradictCommitment,
    DelayMoves,
    StaySilent,
)
from roundledger.harness.behaviors.hosts import (
    CorruptOperation,
    FalsifyCommitment,
    FlipBit,
    SkipStep,
    UseStaleWeights,
    UseWrongShard,
)
from roundledger.harness.behaviors.messages import (
    Equivocate,
    ForceRollback,
    ReplayUploads,
    SignOtherSlot,
)
from roundledger.harness.behaviors.updates import (
    BlendBackdoor,
    CopyUpdate,
    GrindSample,
    PlantRareToken,
    RandomizeUpdate,
    ScaleUpdate,
)

AnyBehavior = (
    AuditHost
    | BlendBackdoor
    | ChallengeFalsely
    | ContradictCommitment
    | CopyPasses
    | CopyUpdate
    | CorruptOperation
    | DelayMoves
    | Equivocate
    | FalsifyCommitment
    | FlipBit
    | ForceRollback
    | GrindSample
    | GuessPasses
    | IgnoreAudits
    | ResendPasses
    | IgnoreSubstitutions
    | Leave
    | PassFakes
    | PlantRareToken
    | RandomizeUpdate
    | ReplayUploads
    | ScaleUpdate
    | SignOtherSlot
    | SkipRounds
    | SkipStep
    | StaySilent
    | Straggle
    | UseStaleWeights
    | UseWrongShard
)

__all__ = [
    "AnyBehavior",
    "AuditHost",
    "BlendBackdoor",
    "ChallengeFalsely",
    "ContradictCommitment",
    "CopyPasses",
    "CopyUpdate",
    "CorruptOperation",
    "DelayMoves",
    "Equivocate",
    "FalsifyCommitment",
    "FlipBit",
    "ForceRollback",
    "GrindSample",
    "GuessPasses",
    "IgnoreAudits",
    "IgnoreSubstitutions",
    "Leave",
    "PassFakes",
    "PlantRareToken",
    "RandomizeUpdate",
    "ReplayUploads",
    "ResendPasses",
    "ScaleUpdate",
    "SignOtherSlot",
    "SkipRounds",
    "SkipStep",
    "StaySilent",
    "Straggle",
    "UseStaleWeights",
    "UseWrongShard",
]
