"""Whatever a store or its proxy answers, the archive returns bounded data or is unavailable."""

import asyncio
import json
import socket
from contextlib import asynccontextmanager
from unittest.mock import patch

import pytest
from botocore.stub import Stubber
from urllib3.exceptions import SSLError

from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.settings import ArchiveSettings
from roundledger.server.aggregator.store import s3_credentials
from roundledger.server.aggregator.store.archive import (
    BrokenObjectError,
    ColdObjectError,
    ThrottledError,
)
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


def format_error(code):
    return f"<Error><Code>{code}</Code></Error>".encode()


@pytest.mark.parametrize(
    ("status", "body", "missing_bytes", "error_type"),
    [
        (403, b"<html><hr></html>", 0, UnavailableError),
        (403, format_error("AccessDenied"), 0, UnavailableError),
        (400, format_error("KMS.DisabledException"), 0, UnavailableError),
        (500, b"<html>a proxy's error</html>", 0, UnavailableError),
        (503, b"upstream connect error", 0, UnavailableError),
        (404, format_error("NoSuchBucket"), 0, UnavailableError),
        (403, format_error("InvalidObjectState"), 0, ColdObjectError),
        (503, format_error("SlowDown"), 0, ThrottledError),
        (500, format_error("InternalError"), 0, BrokenObjectError),
        (200, b"truncated", 1, BrokenObjectError),
    ],
)
def test_only_missing_bytes_make_an_object_broken(
    tmp_path, status, body, missing_bytes, error_type
):
    with pytest.raises(UnavailableError) as raised:
        asyncio.run(read_from_fixed_server(tmp_path, status, body, missing_bytes))
    assert raised.type is error_type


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


@asynccontextmanager
async def record_requests():
    """Yield the port of a server that lacks every object, and the heads of its requests."""
    heads = []

    async def send_response(reader, writer):
        heads.append((await reader.readuntil(b"\r\n\r\n")).decode().lower())
        body = format_error("NoSuchKey")
        head = f"HTTP/1.1 404 X\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n"
        writer.write(head.encode() + body)
        writer.close()

    async with await asyncio.start_server(send_response, "127.0.0.1", 0) as server:
        yield server.sockets[0].getsockname()[1], heads


def test_the_deletion_of_an_absent_object_succeeds(tmp_path):
    async def delete_object():
        async with record_requests() as (port, heads):
            settings = ArchiveSettings(f"http://127.0.0.1:{port}", "bucket", "id", "secret")
            await S3Archive(settings, tmp_path).delete_object("key")
            return heads

    write_file(tmp_path / "secret", b"secret", is_secret=True)
    assert [head.split()[0] for head in asyncio.run(delete_object())] == ["delete"]


@pytest.mark.parametrize("code", ["NoSuchVersion", "NoSuchKey", "NoSuchBucket"])
def test_a_version_that_another_member_has_deleted_does_not_keep_the_others(tmp_path, code):
    write_file(tmp_path / "secret", b"secret", is_secret=True)
    archive = S3Archive(ArchiveSettings("http://127.0.0.1:1", "bucket", "id", "secret"), tmp_path)
    versions = [{"Key": "key", "VersionId": name, "IsLatest": False} for name in "ab"]
    with Stubber(archive._client) as stubber:
        stubber.add_response("delete_object", {"DeleteMarker": True})
        stubber.add_response("list_object_versions", {"Versions": versions})
        stubber.add_client_error("delete_object", code, http_status_code=404)
        if code == "NoSuchBucket":
            with pytest.raises(UnavailableError, match=code):
                asyncio.run(archive.delete_object("key"))
        else:
            stubber.add_response("delete_object", {})
            asyncio.run(archive.delete_object("key"))
        stubber.assert_no_pending_responses()


def test_temporary_credentials_follow_their_file(tmp_path, monkeypatch):
    monkeypatch.setattr(s3_credentials, "RELOAD_INTERVAL_SECONDS", 0)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "from-the-environment")

    def write_credentials(name):
        fields = {"Version": 1, "AccessKeyId": name, "SecretAccessKey": "s", "SessionToken": name}
        write_file(tmp_path / "secret", json.dumps(fields).encode("utf-8-sig"), is_secret=True)

    async def send_requests():
        async with record_requests() as (port, heads):
            write_credentials("first")
            settings = ArchiveSettings(f"http://127.0.0.1:{port}", "bucket", None, "secret")
            archive = S3Archive(settings, tmp_path)
            await archive.read_object("key", 1)
            write_file(tmp_path / "secret", b'{"Version": 1, "Acc', is_secret=True)
            with pytest.raises(ConfigurationError, match="SessionToken"):
                S3Archive(settings, tmp_path)
            await archive.read_object("key", 1)
            write_credentials("second")
            await archive.read_object("key", 1)
            return heads

    for head, name in zip(asyncio.run(send_requests()), ["first", "first", "second"], strict=True):
        assert f"credential={name}/" in head and f"x-amz-security-token: {name}\r" in head


@pytest.mark.parametrize(
    ("style", "path", "host"),
    [("path", "/bucket/key", "localhost"), ("virtual", "/key", "bucket.localhost")],
)
def test_both_addressing_styles(tmp_path, monkeypatch, style, path, host):
    getaddrinfo = socket.getaddrinfo
    monkeypatch.setattr(
        socket,
        "getaddrinfo",
        lambda _, *rest, **options: getaddrinfo("127.0.0.1", *rest, **options),
    )
    write_file(tmp_path / "secret", b"secret", is_secret=True)

    async def send_request():
        async with record_requests() as (port, heads):
            url = f"http://localhost:{port}"
            settings = ArchiveSettings(url, "bucket", "id", "secret", addressing_style=style)
            assert await S3Archive(settings, tmp_path).read_object("key", 1) is None
            return heads

    [head] = asyncio.run(send_request())
    assert head.startswith(f"get {path} ") and f"host: {host}:" in head


def test_listing_of_a_store_without_continuation_tokens_is_complete(tmp_path):
    async def send_page(reader, writer):
        """ListObjects with pages of one key. It ignores `list-type`."""
        key = "b" if b"marker=a" in await reader.readuntil(b"\r\n\r\n") else "a"
        page = f"<Contents><Key>{key}</Key></Contents><IsTruncated>{key == 'a'}</IsTruncated>"
        body = f"<ListBucketResult>{page.replace('True', 'true')}</ListBucketResult>"
        head = f"HTTP/1.1 200 X\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n"
        writer.write((head + body).encode())
        writer.close()

    async def list_keys():
        async with await asyncio.start_server(send_page, "127.0.0.1", 0) as server:
            url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            archive = S3Archive(ArchiveSettings(url, "bucket", "id", "secret"), tmp_path)
            return await archive.list_keys("")

    write_file(tmp_path / "secret", b"secret", is_secret=True)
    assert asyncio.run(list_keys()) == ["a", "b"]
