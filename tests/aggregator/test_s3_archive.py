"""Whatever a store or its proxy answers, the archive returns bounded data or is unavailable."""

import asyncio
from unittest.mock import patch

import pytest
from urllib3.exceptions import SSLError

from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.settings import ArchiveSettings
from roundledger.server.aggregator.store.archived_rounds import ARCHIVE_BLOCK_BYTES
from roundledger.server.aggregator.store.s3_archive import S3Archive
from roundledger.storage.local_files import write_file


async def read_from_fixed_server(directory, status, body, missing_bytes=0):
    async def send_response(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        head = f"HTTP/1.1 {status} X\r\nContent-Length: {len(body) + missing_bytes}\r\n\r\n"
        writer.write(head.encode() + body)
        writer.close()

    write_file(directory / "secret", b"secret", is_secret=True)
    async with await asyncio.start_server(send_response, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        archive = S3Archive(ArchiveSettings(url, "bucket", "id", "secret"), directory)
        return await archive.read_object("key", ARCHIVE_BLOCK_BYTES)


@pytest.mark.parametrize(
    ("status", "body", "missing_bytes"),
    [
        (403, b"<html><hr></html>", 0),
        (503, b"upstream connect error", 0),
        (404, b"<Error><Code>NoSuchBucket</Code></Error>", 0),
        (200, b"truncated", 1),
    ],
)
def test_failed_read_is_unavailable(tmp_path, status, body, missing_bytes):
    with pytest.raises(UnavailableError):
        asyncio.run(read_from_fixed_server(tmp_path, status, body, missing_bytes))


def test_tls_error_within_the_body_is_unavailable(tmp_path):
    with (
        patch("urllib3.HTTPResponse.read", side_effect=SSLError("bad record mac")),
        pytest.raises(UnavailableError, match="bad record mac"),
    ):
        asyncio.run(read_from_fixed_server(tmp_path, 200, b"data"))


@pytest.mark.parametrize("object_bytes", [4, ARCHIVE_BLOCK_BYTES, 2 * ARCHIVE_BLOCK_BYTES])
def test_read_ends_one_byte_after_a_block(tmp_path, object_bytes):
    data = asyncio.run(read_from_fixed_server(tmp_path, 200, bytes(object_bytes)))
    assert len(data) == min(object_bytes, ARCHIVE_BLOCK_BYTES + 1)
