"""A real S3 server on loopback. It needs `weed` on PATH."""

import json
import subprocess
import time
from contextlib import contextmanager, suppress
from functools import partial

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from roundledger.server.aggregator.settings import ArchiveSettings
from roundledger.storage.local_files import write_file
from tests.support.ports import find_free_ports

BUCKET, ACCESS_KEY, SECRET_KEY = "updates", "test-access-key", "test-secret-key"
PUBLIC_BUCKET = "dataset"


@contextmanager
def run_program(arguments, directory):
    with (directory / "output.log").open("wb") as log:
        process = subprocess.Popen(arguments, cwd=directory, stdout=log, stderr=log)
        try:
            yield process
        finally:
            process.kill()
            process.wait()


def retry_until_success(action, process, error_types):
    deadline = time.monotonic() + 120
    while time.monotonic() < deadline and process.poll() is None:
        with suppress(*error_types):
            return action()
        time.sleep(0.2)
    return action()


def create_s3_client(settings):
    return boto3.client(
        "s3",
        endpoint_url=settings.endpoint_url,
        region_name=settings.region,
        aws_access_key_id=ACCESS_KEY,
        aws_secret_access_key=SECRET_KEY,
        config=Config(defaults_mode="standard", retries={"total_max_attempts": 1}),
    )


def list_port_options(first_port):
    """Give each service an HTTP port and a gRPC port, and keep its socket out of /tmp."""
    services = ("s3", "master", "volume", "filer")
    options = [f"-{service}.{option}" for service in services for option in ("port", "port.grpc")]
    ports = [f"{option}={port}" for port, option in enumerate(options, first_port)]
    return [*ports, "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"]


@contextmanager
def start_seaweedfs(directory):
    """Yield the settings of an archive in an empty bucket."""
    credentials = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
    identity = {"name": "test", "credentials": credentials, "actions": ["Admin", "Read", "Write"]}
    anonymous = {"name": "anonymous", "actions": [f"Read:{PUBLIC_BUCKET}"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity, anonymous]}))
    write_file(directory / "secret", f"{SECRET_KEY}\r\n".encode("utf-8-sig"), is_secret=True)
    first_port = find_free_ports()
    arguments = [
        *("weed", "server", "-dir=.", "-ip=127.0.0.1", "-master.telemetry=false"),
        *("-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-volume.max=32"),
        *list_port_options(first_port),
    ]
    url = f"http://127.0.0.1:{first_port}"
    settings = ArchiveSettings(url, BUCKET, ACCESS_KEY, str(directory / "secret"))
    client = create_s3_client(settings)
    with run_program(arguments, directory) as process:
        errors = BotoCoreError, ClientError
        retry_until_success(lambda: client.create_bucket(Bucket=BUCKET), process, errors)
        # Writes fail until the volume server has registered.
        write_probe = partial(client.put_object, Bucket=BUCKET, Key="probe", Body=b"probe")
        retry_until_success(write_probe, process, errors)
        yield settings
