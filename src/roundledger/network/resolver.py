"""Host name lookups that cannot delay each other or any other work.

`getaddrinfo` cannot be cancelled. The event loop's version runs in a small shared pool, which the
repeated lookups of one dead name would fill. Here each name has at most one thread.
"""

import asyncio
import ipaddress
import socket
import threading
from concurrent.futures import Future
from contextlib import suppress
from typing import Any

# The family, type, protocol, canonical name and socket address.
AddressInfo = tuple[Any, Any, int, str, Any]

# A name that has resolved before keeps its addresses if a new lookup fails or takes longer.
MAX_REFRESH_WAIT_SECONDS = 0.25

_lookups: dict[tuple[str, int], Future[OSError | None]] = {}
_last_addresses: dict[tuple[str, int], list[AddressInfo]] = {}


async def resolve_host(host: str, port: int) -> list[AddressInfo]:
    """Return the TCP addresses of `host`, or raise `OSError`."""
    with suppress(ValueError):
        ipaddress.ip_address(host)
        return list(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
    key = host, port
    lookup = _lookups.get(key)
    if lookup is None or lookup.done():
        lookup = _lookups[key] = Future()
        lookup.set_running_or_notify_cancel()
        # A daemon, so that a pending lookup does not delay the exit either.
        threading.Thread(target=_run_lookup, args=(lookup, host, port), daemon=True).start()
    timeout_seconds = MAX_REFRESH_WAIT_SECONDS if key in _last_addresses else None
    await asyncio.wait([asyncio.wrap_future(lookup)], timeout=timeout_seconds)
    if key not in _last_addresses and (error := lookup.result()):
        raise OSError(error.errno, f"cannot resolve {host}: {error.strerror}")
    return _last_addresses[key]


def _run_lookup(lookup: Future[OSError | None], host: str, port: int) -> None:
    try:
        _last_addresses[host, port] = list(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
    except OSError as error:
        lookup.set_result(error)
    except UnicodeError as error:
        lookup.set_result(OSError(socket.EAI_NONAME, str(error)))
    else:
        lookup.set_result(None)
