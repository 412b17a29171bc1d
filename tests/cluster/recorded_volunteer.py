"""The `roundledger` command, which also prints each stripe that it uploads.

The first argument is the index of a stripe whose upload never completes, or `none`.
"""

import asyncio
import sys
from unittest.mock import patch

from msgspec.structs import replace

from roundledger.cli.main import main
from roundledger.network.http_transport import HttpTransport
from roundledger.protocol.api.stripes import StripeUpload
from roundledger.protocol.encoding import encode


def run_volunteer(blocked_stripe):
    call_unrecorded = HttpTransport.call

    async def call_recorded(transport, node_name, endpoint, request, **options):
        if not isinstance(request, StripeUpload):
            return await call_unrecorded(transport, node_name, endpoint, request, **options)
        stripe_index = request.proof.leaf_index
        content = encode((request.header, request.proof, request.payload))
        print("sent", stripe_index, content.hex(), flush=True)
        if str(stripe_index) == blocked_stripe:
            await asyncio.Future()
        request = replace(request, wait_ms=0)
        reply = await call_unrecorded(transport, node_name, endpoint, request, **options)
        print("stored", flush=True)
        return reply

    with patch.object(HttpTransport, "call", call_recorded):
        main()


if __name__ == "__main__":
    run_volunteer(sys.argv.pop(1))
