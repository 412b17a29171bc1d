"""The first call of a process has the same timeouts as any other."""

import subprocess
import sys

SCRIPT = """
import asyncio, sys
from roundledger.network.http_transport import HttpTransport

async def main():
    assert "aiohttp" not in sys.modules
    async with HttpTransport({}, None):
        assert "aiohttp" in sys.modules

asyncio.run(main())
"""


def test_http_client_is_imported_before_any_timeout_runs():
    subprocess.run([sys.executable, "-c", SCRIPT], check=True)
