"""Replica endpoints whose replies a majority signs anew for each request."""

from roundledger.protocol.api.common import Read, Reply
from roundledger.protocol.api.reads import ParticipantRead, RoundRead, build_read_route
from roundledger.protocol.certificates import (
    Attestation,
    Certificate,
    ConvictionNotice,
    Cosigned,
    CreditNotice,
    LedgerNotice,
    Nonce,
)
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Positive
from roundledger.protocol.identifiers import ParticipantField
from roundledger.protocol.rpc import Endpoint


class AttestationRead(RoundRead, frozen=True):
    nonce: Nonce


class AttestationReply(Reply, frozen=True):
    certificate: Certificate
    attestation: Cosigned[Attestation]


class LedgerNoticeRead(Read, frozen=True):
    nonce: Nonce
    # None: the last committed entry.
    log_index: Positive | None = None
    # The notice then has `ancestor_withdrawals` and `credit`.
    ancestor_id: Digest | None = None
    participant_index: ParticipantField | None = None


class LedgerNoticeReply(Reply, frozen=True):
    notice: Cosigned[LedgerNotice]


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
GET_LEDGER_NOTICE = Endpoint(
    "get_ledger_notice",
    LedgerNoticeRead,
    LedgerNoticeReply,
    "The chain digest and the latest final round at an entry, signed with the reader's nonce.",
    build_read_route("/v1/ledger-notices/{nonce}"),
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
