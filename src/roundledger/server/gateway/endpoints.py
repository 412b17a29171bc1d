"""The call with which a gateway of any role passes a client's request on to its node."""

from roundledger.protocol.checksums import CheckedMessage
from roundledger.protocol.encoding import Message
from roundledger.protocol.rpc import Endpoint

# A node that stalls for less delays its gateways' clients, as it would its own.
CALL_TIMEOUT_MS = 10_000
RETRY_DELAY_MS = 20


class RelayRequest(CheckedMessage, frozen=True):
    endpoint_name: str
    # See `caller_address`.
    address: str
    encoded_request: bytes


class RelayReply(Message, frozen=True):
    encoded_reply: memoryview


RELAY_REQUEST = Endpoint("gateway_relay", RelayRequest, RelayReply, "Answer a client's request.")
