"""For tests whose signed files must name their ports before any node starts."""

import socket
from contextlib import ExitStack, suppress
from random import SystemRandom

PORT_COUNT = 16


def find_free_ports():
    """Return the first of `PORT_COUNT` free ports below the kernel's ephemeral range."""
    while True:
        first_port = SystemRandom().randrange(10_000, 30_000)
        with suppress(OSError), ExitStack() as stack:
            for port in range(first_port, first_port + PORT_COUNT):
                stack.enter_context(socket.create_server(("127.0.0.1", port)))
            return first_port
