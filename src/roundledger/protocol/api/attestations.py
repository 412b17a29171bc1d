"""Replica endpoints whose replies a majority signs anew for each request."""

from roundledger.protocol.api.common import Reply
from roundledger.protocol.api.reads import ParticipantRead, RoundRead, build_read_route
from roundledger.protocol.certificates import (
    Attestation,
    Certificate,
    ConvictionNotice,
    Cosigned,
    CreditNotice,
    Nonce,
)
from roundledger.protocol.rpc import Endpoint


class AttestationRead(RoundRead, frozen=True):
    nonce: Nonce


class AttestationReply(Reply, frozen=True):
    certificate: Certificate
    attestation: Cosigned[Attestation]


class ConvictionReply(Reply, frozen=True):
    notice: Cosigned[ConvictionNotice]


class CreditReply(Reply, frozen=True):
    notice: Cosigned[CreditNotice]


GET_ATTESTATION = Endpoint(
    "get_attestation",
    AttestationRead,
    AttestationReply,
    "A certificate, and signatures over the reader's nonce which show that it is current.",
    build_read_route("/v1/rounds/{round_number}/attestations/{nonce}"),
)
GET_CONVICTION = Endpoint(
    "get_conviction",
    ParticipantRead,
    ConvictionReply,
    "The cosigned key and conviction of a participant.",
    build_read_route("/v1/participants/{participant_index}/conviction"),
)
GET_CREDIT = Endpoint(
    "get_credit",
    ParticipantRead,
    CreditReply,
    "The cosigned key and total credit of a participant.",
    build_read_route("/v1/participants/{participant_index}/credit"),
)
