"""A coordinator for auditable, replayable and undoable training rounds on volunteer machines.

docs/reference/python-api.md describes the names below. Each is imported at its first use, so
that the command
line and the nodes load only what they need.
"""

import importlib
from typing import TYPE_CHECKING

from roundledger.storage import imported_files as _imported_files

_imported_files.start_recording()

_EXPORTS = {
    "client.calls.connection": ("Connection", "connect_run"),
    "client.duties.context": ("ParticipantSettings",),
    "client.events": ("ParticipantEvent",),
    "client.enrollment.invitation": ("Invitation", "parse_invitation"),
    "client.duties.participant": ("Departure", "Participant"),
    "client.successors.succession": ("SuccessorReplacedError", "follow_successor"),
    "client.volunteer": ("ResourceLimits", "join_run"),
    "protocol.errors": ("ConfigurationError", "ForkError", "RoundledgerError", "VerificationError"),
    "protocol.replies": ("EpochSupersededError", "RequestError", "UnavailableError"),
    "training.program": ("Program",),
    "verify.evidence.ancestry": ("AncestorSources",),
    "verify.evidence.certificates": ("verify_certificate", "verify_inclusion_proof"),
    "verify.checkpoints.checkpoint_files": ("load_checkpoint",),
    "verify.exporting.export": ("export_run",),
    "verify.checkpoints.fetch": ("Selection", "fetch_checkpoint"),
    "verify.replaying.replay": ("replay_export",),
}

if TYPE_CHECKING:
    from roundledger.client.calls.connection import Connection as Connection
    from roundledger.client.calls.connection import connect_run as connect_run
    from roundledger.client.duties.context import ParticipantSettings as ParticipantSettings
    from roundledger.client.duties.participant import Departure as Departure
    from roundledger.client.duties.participant import Participant as Participant
    from roundledger.client.enrollment.invitation import Invitation as Invitation
    from roundledger.client.enrollment.invitation import parse_invitation as parse_invitation
    from roundledger.client.events import ParticipantEvent as ParticipantEvent
    from roundledger.client.successors.succession import (
        SuccessorReplacedError as SuccessorReplacedError,
    )
    from roundledger.client.successors.succession import follow_successor as follow_successor
    from roundledger.client.volunteer import ResourceLimits as ResourceLimits
    from roundledger.client.volunteer import join_run as join_run
    from roundledger.protocol.errors import ConfigurationError as ConfigurationError
    from roundledger.protocol.errors import ForkError as ForkError
    from roundledger.protocol.errors import RoundledgerError as RoundledgerError
    from roundledger.protocol.errors import VerificationError as VerificationError
    from roundledger.protocol.replies import EpochSupersededError as EpochSupersededError
    from roundledger.protocol.replies import RequestError as RequestError
    from roundledger.protocol.replies import UnavailableError as UnavailableError
    from roundledger.training.program import Program as Program
    from roundledger.verify.checkpoints.checkpoint_files import load_checkpoint as load_checkpoint
    from roundledger.verify.checkpoints.fetch import Selection as Selection
    from roundledger.verify.checkpoints.fetch import fetch_checkpoint as fetch_checkpoint
    from roundledger.verify.evidence.ancestry import AncestorSources as AncestorSources
    from roundledger.verify.evidence.certificates import verify_certificate as verify_certificate
    from roundledger.verify.evidence.certificates import (
        verify_inclusion_proof as verify_inclusion_proof,
    )
    from roundledger.verify.exporting.export import export_run as export_run
    from roundledger.verify.replaying.replay import replay_export as replay_export
else:
    __all__ = [name for names in _EXPORTS.values() for name in names]

    def __getattr__(name: str) -> object:
        for module_name, names in _EXPORTS.items():
            if name in names:
                return getattr(importlib.import_module(f"{__name__}.{module_name}"), name)
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
