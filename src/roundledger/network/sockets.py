"""TCP options whose names or numbers depend on the platform and on the build of Python.

They are only tuning, so a kernel that refuses one, as sandboxes and emulators do, still works.
"""

import socket
import sys
from contextlib import suppress

KEEPALIVE_INTERVAL_SECONDS = 3
# Kernel constants. A Python built against old headers, as conda-forge's is, lacks the name.
TCP_NOTSENT_LOWAT = {"linux": 25, "darwin": 0x201}.get(sys.platform)
if sys.platform == "darwin":
    _TCP_KEEPIDLE = socket.TCP_KEEPALIVE
else:
    _TCP_KEEPIDLE = socket.TCP_KEEPIDLE


def limit_unsent_bytes(tcp_socket: socket.socket, max_bytes: int) -> None:
    """Otherwise the kernel takes megabytes at once, which hides a transfer's progress."""
    if TCP_NOTSENT_LOWAT is not None:
        with suppress(OSError):
            tcp_socket.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, max_bytes)


def set_read_threshold(tcp_socket: socket.socket, min_bytes: int) -> None:
    """Otherwise each packet wakes the event loop. Never pass more than the peer has yet to send."""
    with suppress(OSError):
        tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, max(1, min_bytes))


def enable_keepalive(tcp_socket: socket.socket) -> None:
    """A server that lost power closes nothing. Once it is back, it answers a probe with a reset."""
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option in (_TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
        with suppress(OSError):
            tcp_socket.setsockopt(socket.IPPROTO_TCP, option, KEEPALIVE_INTERVAL_SECONDS)
