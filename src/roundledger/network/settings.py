"""The limits of a node's two listeners."""

from typing import Annotated

import msgspec

from roundledger.protocol.encoding import MEBIBYTE, Positive

MIN_SILENCE_TIMEOUT_MS = 50


class HttpSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Limits on clients. One address can use up to half of each of the first seven."""

    max_connections: Positive = 65_536
    max_requests_per_second: Positive = 40_000
    # The total size of the request bodies in memory.
    max_upload_bytes: Positive = 1024 * MEBIBYTE
    # The total size of the replies that wait for readers. Round traffic has as much again.
    max_download_bytes: Positive = 512 * MEBIBYTE
    # The same for requests and replies of up to 64 KiB, which the two limits above leave out.
    max_small_body_bytes: Positive = 512 * MEBIBYTE
    # The event loop's time for JSON replies that take 1 ms or more. A burst of them stalls the
    # node for this long, so it is below the election timeout.
    max_json_ms_per_second: Positive = 200
    # The same for decoding request bodies over 64 KiB with over 1,024 values, which no update has.
    max_decoding_ms_per_second: Positive = 100
    # The time for a TLS handshake or a first request, and the longest stall of a transfer.
    stall_timeout_ms: Positive = 30_000
    # A transfer that averages less than this is disconnected.
    min_bytes_per_second: Positive = 2048
    # Much longer than a round, so that connections to standby nodes survive until a failover.
    idle_timeout_ms: Positive = 900_000
    # What the machine's link can send. Without it, the node estimates that from its connections.
    link_bytes_per_second: Annotated[int, msgspec.Meta(ge=100_000, le=10**12)] | None = None


class PeerSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Limits on connections between nodes."""

    # Incoming ones, authenticated or not. One address can use up to half.
    max_connections: Positive = 2048
    # The time to connect and authenticate, which takes up to four round trips.
    connect_timeout_ms: Positive = 3000
    # A connection that delivers no byte for this long is closed. Idle nodes exchange pings.
    silence_timeout_ms: Annotated[int, msgspec.Meta(ge=MIN_SILENCE_TIMEOUT_MS)] = 4000
