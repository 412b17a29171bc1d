"""An `Archive` in a bucket of an S3-compatible server."""

import asyncio
import hashlib
import os
from base64 import b64encode
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from email.utils import parsedate_to_datetime
from http import HTTPStatus
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar
from urllib.parse import urlsplit

import boto3
import botocore.session
from botocore.config import Config
from botocore.credentials import CredentialResolver
from botocore.exceptions import ClientError, IncompleteReadError, ResponseStreamingError

from roundledger.network.tls import is_loopback
from roundledger.protocol.digests import hash_object
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.settings import ArchiveSettings, MirrorSettings
from roundledger.server.aggregator.store.archive import (
    TAIL_BYTES,
    BrokenObjectError,
    ColdObjectError,
    ObjectInfo,
    ObjectSummary,
    ThrottledError,
    VersionsKeptError,
)
from roundledger.server.aggregator.store.s3_credentials import FileCredentials, FileProvider

if TYPE_CHECKING:
    from types_boto3_s3 import S3Client

ResultT = TypeVar("ResultT")

# At 200 ms per request, these check and upload about 400 MB/s of blocks.
MAX_CONCURRENT_REQUESTS = 64
DIGEST_METADATA_KEY = "digest"
# The answers of a store that lacks a permission or a feature, or has locked the object.
_REFUSAL_STATUSES = (
    HTTPStatus.BAD_REQUEST,
    HTTPStatus.UNAUTHORIZED,
    HTTPStatus.FORBIDDEN,
    HTTPStatus.METHOD_NOT_ALLOWED,
    HTTPStatus.CONFLICT,
    HTTPStatus.NOT_IMPLEMENTED,
)
# Replaces the sources of botocore's profile and configuration files, which are the user's own.
_SESSION_VARIABLES = {
    "profile": (None, None, None, None),
    "config_file": (None, None, os.devnull, None),
    "credentials_file": (None, None, os.devnull, None),
}


def _get_status(error: ClientError) -> int:
    return error.response["ResponseMetadata"]["HTTPStatusCode"]


def _convert_error(key: str, error: Exception) -> UnavailableError:
    """Not every failure is a `BotoCoreError`: a TLS error within a body is urllib3's."""
    message = f"the archive request for {key} failed: {error}"
    if isinstance(error, IncompleteReadError | ResponseStreamingError):
        return BrokenObjectError(message)
    if isinstance(error, ClientError):
        code = error.response["Error"].get("Code")
        if code == "SlowDown" or _get_status(error) == HTTPStatus.TOO_MANY_REQUESTS:
            return ThrottledError(message)
        if code == "InvalidObjectState":
            return ColdObjectError(
                f"archive object {key} is in a cold storage class. It is not lost, but nobody can "
                "read it until you restore it at the store"
            )
        if code == "InternalError":
            return BrokenObjectError(message)
    return UnavailableError(message)


class S3Archive:
    def __init__(self, settings: ArchiveSettings, base_directory: Path) -> None:
        """A relative `settings.secret_key_file` is resolved against `base_directory`."""
        url = urlsplit(settings.endpoint_url)
        if url.scheme == "http" and not (
            settings.allow_plain_http or is_loopback(url.hostname or "")
        ):
            raise ConfigurationError(
                f"the archive's endpoint_url {settings.endpoint_url!r} is plain HTTP to another "
                "machine; use https, or set allow_plain_http = true on a trusted network"
            )
        key_path = base_directory / settings.secret_key_file
        provider = FileProvider(FileCredentials(key_path, settings.access_key_id))
        self._bucket = settings.bucket
        is_public = isinstance(settings, MirrorSettings)
        self._cache_control = "public, max-age=31536000, immutable" if is_public else "no-store"
        # A slow archive must not occupy the threads that the open round needs.
        self._threads = ThreadPoolExecutor(MAX_CONCURRENT_REQUESTS)
        # With that one provider, and an explicit region and defaults mode, boto3 queries no
        # metadata service.
        core_session = botocore.session.Session(_SESSION_VARIABLES)
        core_session.register_component("credential_provider", CredentialResolver([provider]))
        session = boto3.Session(botocore_session=core_session)
        self._client: S3Client = session.client(
            "s3",
            endpoint_url=settings.endpoint_url,
            region_name=settings.region,
            config=Config(
                defaults_mode="standard",  # type: ignore[arg-type]  # The stub says bool.
                connect_timeout=settings.timeout_ms / 1000,
                read_timeout=settings.timeout_ms / 1000,
                retries={"total_max_attempts": 1},
                s3={"addressing_style": settings.addressing_style},
                max_pool_connections=MAX_CONCURRENT_REQUESTS,
                use_fips_endpoint=False,
                use_dualstack_endpoint=False,
                # The environment's proxy could read and forge plain requests, but not TLS.
                proxies={} if url.scheme == "http" else None,
                # Several compatible servers reject the optional checksums. All take an MD5.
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

    async def inspect_object(self, key: str) -> ObjectInfo | None:
        def get_tail() -> ObjectInfo | None:
            # A HEAD request would succeed on a store that has lost the data and kept the metadata.
            try:
                reply = self._client.get_object(
                    Bucket=self._bucket, Key=key, Range=f"bytes=-{TAIL_BYTES}"
                )
            except ClientError as error:
                # An empty object has no range, and no object of a run is empty.
                if error.response["Error"]["Code"] in ("NoSuchKey", "InvalidRange"):
                    return None
                raise
            with closing(reply["Body"]) as body:
                tail = body.read(TAIL_BYTES + 1)
            metadata = {name.lower(): value for name, value in reply["Metadata"].items()}
            digest = bytes.fromhex(metadata.get(DIGEST_METADATA_KEY, ""))
            summary = ObjectSummary(digest, int(reply["ContentRange"].rpartition("/")[2]), tail)
            date = reply["ResponseMetadata"]["HTTPHeaders"].get("date")
            time_ms = int(1000 * parsedate_to_datetime(date).timestamp()) if date else None
            return ObjectInfo(summary, f"{reply['ETag']} {reply['LastModified']}", time_ms)

        return await self._send_request(key, get_tail)

    async def write_object(self, key: str, data: bytes) -> None:
        def put_object() -> bool:
            # In this order, bytes that change in memory fail one of the two digests.
            md5 = hashlib.md5(data, usedforsecurity=False).digest()
            reply = self._client.put_object(
                Bucket=self._bucket,
                Key=key,
                Body=data,
                CacheControl=self._cache_control,
                ContentMD5=b64encode(md5).decode(),
                Metadata={DIGEST_METADATA_KEY: hash_object(data).hex()},
            )
            return reply["ETag"].strip('"') == md5.hex()

        # An encrypting store's ETag does not show that it checked the MD5.
        is_confirmed = await self._send_request(key, put_object)
        if not is_confirmed and await self.read_object(key, len(data)) != data:
            with suppress(VersionsKeptError):
                await self.delete_object(key)
            raise UnavailableError(f"archive object {key} differs from what was just written")

    async def delete_object(self, key: str) -> None:
        if await self._send_request(key, lambda: self._send_deletion(key)) and (
            refusal := await self._send_request(key, lambda: self._delete_versions(key))
        ):
            raise VersionsKeptError(
                f"bucket {self._bucket} has versioning, and keeps the bytes of deleted objects; "
                "allow s3:ListBucketVersions and s3:DeleteObjectVersion, or let a lifecycle rule "
                f"expire noncurrent versions ({refusal})"
            )

    async def list_keys(self, prefix: str) -> list[str]:
        def list_pages() -> list[str]:
            """A store without ListObjectsV2 answers it with one truncated page and no token."""
            get_paginator = self._client.get_paginator
            for paginator in get_paginator("list_objects_v2"), get_paginator("list_objects"):
                pages: list[Any] = [*paginator.paginate(Bucket=self._bucket, Prefix=prefix)]
                if not pages[-1].get("IsTruncated"):
                    return [item["Key"] for page in pages for item in page.get("Contents", ())]
            raise UnavailableError("the store's listing is truncated, and has no continuation")

        return sorted(await self._send_request(prefix, list_pages))

    def _send_deletion(self, key: str, **options: Any) -> bool:
        """Return whether the store left a delete marker. Some answer 404 for an absent object."""
        try:
            reply = self._client.delete_object(Bucket=self._bucket, Key=key, **options)
        except ClientError as error:
            if error.response["Error"].get("Code") in ("NoSuchKey", "NoSuchVersion"):
                return False
            raise
        return bool(reply.get("DeleteMarker"))

    def _delete_versions(self, key: str) -> str | None:
        """Return the code with which the store refuses that, if it does.

        The markers go last, or an older version would become current again.
        """
        try:
            paginator = self._client.get_paginator("list_object_versions")
            pages = list(paginator.paginate(Bucket=self._bucket, Prefix=key))
            versions = [item for page in pages for item in page.get("Versions", ())]
            markers = [item for page in pages for item in page.get("DeleteMarkers", ())]
            # A current version is a write that followed this deletion.
            for item in (*(item for item in versions if not item["IsLatest"]), *markers):
                if item["Key"] == key:
                    self._send_deletion(key, VersionId=item["VersionId"])
        except ClientError as error:
            if _get_status(error) not in _REFUSAL_STATUSES:
                raise
            return error.response["Error"].get("Code") or str(_get_status(error))
        return None

    async def _send_request(self, key: str, send: Callable[[], ResultT]) -> ResultT:
        try:
            return await asyncio.get_running_loop().run_in_executor(self._threads, send)
        except Exception as error:
            raise _convert_error(key, error) from error
