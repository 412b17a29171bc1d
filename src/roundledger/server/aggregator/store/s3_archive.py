"""An `Archive` in a bucket of an S3-compatible server."""

import asyncio
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

import boto3
from botocore.config import Config

from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.settings import ArchiveSettings
from roundledger.storage.local_files import read_file

if TYPE_CHECKING:
    from types_boto3_s3 import S3Client

ResultT = TypeVar("ResultT")

# Each request occupies a worker thread, and a slow archive must leave some for the open round.
MAX_CONCURRENT_REQUESTS = 4
MAX_SECRET_KEY_BYTES = 4096


class S3Archive:
    def __init__(self, settings: ArchiveSettings, base_directory: Path) -> None:
        """A relative `settings.secret_key_file` is resolved against `base_directory`."""
        key_path = base_directory / settings.secret_key_file
        key_data = read_file(key_path, MAX_SECRET_KEY_BYTES, is_secret=True)
        secret_key = key_data.decode("utf-8-sig", errors="replace").strip()
        if not secret_key:
            raise ConfigurationError(f"secret_key_file {key_path} is empty")
        self._bucket = settings.bucket
        self._permits = asyncio.Semaphore(MAX_CONCURRENT_REQUESTS)
        # With explicit credentials, region and defaults mode, boto3 queries no metadata service.
        self._client: S3Client = boto3.Session().client(
            "s3",
            endpoint_url=settings.endpoint_url,
            region_name=settings.region,
            aws_access_key_id=settings.access_key_id,
            aws_secret_access_key=secret_key,
            config=Config(
                defaults_mode="standard",  # type: ignore[arg-type]  # The stub says bool.
                connect_timeout=settings.timeout_ms / 1000,
                read_timeout=settings.timeout_ms / 1000,
                retries={"total_max_attempts": 1},
                s3={"addressing_style": "path"},
                # Several compatible servers reject the optional checksums. Callers verify.
                request_checksum_calculation="when_required",
                response_checksum_validation="when_required",
            ),
        )

    async def read_object(self, key: str, max_bytes: int) -> bytes | None:
        def get_object() -> bytes | None:
            try:
                body = self._client.get_object(Bucket=self._bucket, Key=key)["Body"]
            except self._client.exceptions.NoSuchKey:
                return None
            with closing(body):
                # One more byte is enough for an oversized object to fail the caller's comparison.
                data = body.read(max_bytes + 1)
                # Only a read at the end raises for a truncated response.
                return data if len(data) > max_bytes else data + body.read(1)

        return await self._send_request(key, get_object)

    async def write_object(self, key: str, data: bytes) -> None:
        await self._send_request(
            key, lambda: self._client.put_object(Bucket=self._bucket, Key=key, Body=data)
        )

    async def _send_request(self, key: str, send: Callable[[], ResultT]) -> ResultT:
        try:
            async with self._permits:
                return await asyncio.to_thread(send)
        except Exception as error:
            # Not every failure is a `BotoCoreError`: a TLS error within a body is urllib3's.
            raise UnavailableError(f"the archive request for {key} failed: {error}") from error
