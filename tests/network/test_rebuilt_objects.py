"""An object that leaves its cache during a download."""

import uvloop

from roundledger.protocol.replies import InProgressError
from tests.network.support import (
    DIGEST,
    OBJECTS,
    EchoService,
    build_request,
    send_raw_request,
    start_http,
)


class EvictingService(EchoService):
    async def read_object(self, read):
        self.request_count += 1
        if self.request_count in (1, 3, 4):
            raise InProgressError("the weights are still being rebuilt")
        return await super().read_object(read)


def test_in_progress_is_sent_before_the_body_and_awaited_within_it():
    async def run_scenario():
        async with start_http(service=EvictingService()) as fixture:
            request = build_request("GET", f"/v1/dataset/{DIGEST.hex()}/0")
            return [await send_raw_request(fixture.port, request) for _ in range(2)]

    first, second = uvloop.run(run_scenario())
    assert b"in_progress" in first.body
    assert (second.status, second.body == OBJECTS[0]) == (200, True)
