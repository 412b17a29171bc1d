"""A proxy that makes a nearby S3 server behave like a cloud bucket, and logs what would be billed.

Each request takes 100 to 200 ms longer, and a second write to a key within a second gets 429. Name
it as `endpoint_url` in the files of `benchmarks.real_size --archives` and `--mirror`. It prints one
line per request: the time, the method, the status, the bytes and the path. SIGUSR1 makes it refuse
writes, or accept them again, which leaves the aggregators a backlog to drain.
"""

import asyncio
import math
import random
import signal
import time
from http import HTTPStatus

import aiohttp
import uvloop
from aiohttp import web
from yarl import URL

from benchmarks.reporting import create_parser

DELAY_SECONDS = 0.1, 0.2
MAX_BODY_BYTES = 256 * 1024**2
_HOP_HEADERS = {"connection", "expect", "transfer-encoding"}


class DistantBucket:
    def __init__(self, session: aiohttp.ClientSession, upstream_url: str) -> None:
        self._session = session
        self._upstream_url = upstream_url
        self._write_times: dict[str, float] = {}
        self._refuses_writes = False

    def toggle_writes(self) -> None:
        self._refuses_writes = not self._refuses_writes

    async def handle_request(self, request: web.Request) -> web.Response:
        body = await request.read()
        await asyncio.sleep(random.uniform(*DELAY_SECONDS))
        if (response := self._refuse_write(request)) is None:
            response = await self._forward_request(request, body)
        byte_count = len(body) + (response.content_length or 0)
        print(time.time(), request.method, response.status, byte_count, request.path, flush=True)
        return response

    def _refuse_write(self, request: web.Request) -> web.Response | None:
        if request.method != "PUT":
            return None
        if self._refuses_writes:
            return web.Response(status=HTTPStatus.SERVICE_UNAVAILABLE)
        if time.monotonic() - self._write_times.get(request.path, -math.inf) < 1:
            return web.Response(status=HTTPStatus.TOO_MANY_REQUESTS)
        self._write_times[request.path] = time.monotonic()
        return None

    async def _forward_request(self, request: web.Request, body: bytes) -> web.Response:
        url = URL(self._upstream_url + request.raw_path, encoded=True)
        headers = {key: i for key, i in request.headers.items() if key.lower() not in _HOP_HEADERS}
        async with self._session.request(request.method, url, headers=headers, data=body) as reply:
            headers = {
                key: i for key, i in reply.headers.items() if key.lower() not in _HOP_HEADERS
            }
            return web.Response(status=reply.status, headers=headers, body=await reply.read())


async def run_proxy(port: int, upstream_url: str) -> None:
    connector, skipped = aiohttp.TCPConnector(limit=0), ("Content-Type", "Accept-Encoding")
    async with aiohttp.ClientSession(connector=connector, skip_auto_headers=skipped) as session:
        bucket = DistantBucket(session, upstream_url)
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, bucket.toggle_writes)
        application = web.Application(client_max_size=MAX_BODY_BYTES)
        application.router.add_route("*", "/{path:.*}", bucket.handle_request)
        await (runner := web.AppRunner(application)).setup()
        await web.TCPSite(runner, "127.0.0.1", port, backlog=4096).start()
        await asyncio.Event().wait()


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("port", type=int, help="on loopback")
    parser.add_argument("upstream_url", help="such as http://127.0.0.1:8333")
    options = parser.parse_args()
    uvloop.run(run_proxy(options.port, options.upstream_url.rstrip("/")))


if __name__ == "__main__":
    main()
