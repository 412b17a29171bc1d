"""Takes part in a run from this machine: its key, its self-test and its resource limits."""

import asyncio
import math
import secrets
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass
from pathlib import Path
from random import Random

from roundledger.client.compute import ComputeEngine
from roundledger.client.connection import DEFAULT_RETRY_TIMEOUT_MS, connect_run
from roundledger.client.context import ParticipantSettings, RunResources
from roundledger.client.events import ParticipantEvent, RequestFailed
from roundledger.client.invitation import Invitation, parse_invitation
from roundledger.client.participant import Participant
from roundledger.client.runner import ProgramRunner
from roundledger.client.weights_cache import DEFAULT_CACHE_BYTES, WeightsCache
from roundledger.client.weights_files import WeightsFiles
from roundledger.concurrency import TaskScope
from roundledger.network.http_transport import HttpTransport
from roundledger.protocol.enrollment import build_enrollment
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.manifest import Run
from roundledger.protocol.recipe import CHUNK_PARAMETERS, Recipe
from roundledger.protocol.signatures import KEY_SEED_BYTES, SigningKey
from roundledger.storage.disk import FileDisk, lock_directory
from roundledger.storage.local_files import read_record_file, write_record_file
from roundledger.training.codecs import create_codec
from roundledger.training.registry import run_self_test

_KEY_FILE_KIND = "participant-key"


@dataclass(frozen=True)
class ResourceLimits:
    # A fraction is a duty cycle: 0.5 computes half of the time, 1.5 keeps two threads 75% busy.
    cpu_cores: float = 1.0
    # None: no limit.
    upload_bytes_per_second: float | None = None
    download_bytes_per_second: float | None = None
    # The memory for versions of the weights. One version is always kept.
    cache_bytes: int = DEFAULT_CACHE_BYTES

    def __post_init__(self) -> None:
        for name, value in vars(self).items():
            if value is not None and not 0 < value < math.inf:
                raise ConfigurationError(f"{name}={value} must be positive and finite")

    @property
    def thread_count(self) -> int:
        return math.ceil(self.cpu_cores)


def prepare_program(recipe: Recipe) -> None:
    """Raise unless this machine computes the program's known answer, and load the run's kernels."""
    run_self_test(recipe.program.name)
    for codec in map(create_codec, (recipe.update_codec, recipe.delta_codec)):
        payload = codec.generate(b"", CHUNK_PARAMETERS, recipe.norm_cap)
        codec.encode(codec.decode(payload, CHUNK_PARAMETERS), recipe.norm_cap)


def format_participant_id(invitation: Invitation) -> str:
    return f"{invitation.run_id.hex()[:16]}-{invitation.invite.body.participant_index}"


def get_key_path(state_directory: Path, invitation: Invitation) -> Path:
    return state_directory / f"{format_participant_id(invitation)}.key"


@asynccontextmanager
async def join_run(
    invitation: Invitation | str,
    state_directory: Path | str,
    *,
    settings: ParticipantSettings | None = None,
    limits: ResourceLimits | None = None,
    device: str = "auto",
    on_event: Callable[[ParticipantEvent], None] = lambda event: None,
) -> AsyncIterator[Participant]:
    """Lock `state_directory`, verify the run and this machine, and yield a participant to `run`."""
    invitation = parse_invitation(invitation) if isinstance(invitation, str) else invitation
    state_directory = Path(state_directory)
    limits = limits or ResourceLimits()
    key_path = get_key_path(state_directory, invitation)
    with lock_directory(state_directory):
        signing_key = await asyncio.to_thread(_read_key, key_path)
        # A volunteer that has reached the run before waits out an outage; a new one reports it.
        retry_timeout_ms = None if signing_key else DEFAULT_RETRY_TIMEOUT_MS
        run, node_urls = await _fetch_run(invitation, retry_timeout_ms, on_event)
        recipe = run.manifest.recipe
        resources = RunResources(run, node_urls, WeightsCache(recipe, limits.cache_bytes), device)
        await asyncio.to_thread(prepare_program, recipe)
        # The key is durable before the invite, which works only once, is redeemed for it.
        signing_key = signing_key or await asyncio.to_thread(_create_key, key_path)
        invite_key = SigningKey(invitation.invite_key_seed)
        engine = ComputeEngine(
            limits.thread_count, duty_cycle=limits.cpu_cores / limits.thread_count
        )
        transport = HttpTransport(
            node_urls | invitation.node_urls,
            invitation.trust,
            upload_bytes_per_second=limits.upload_bytes_per_second,
            download_bytes_per_second=limits.download_bytes_per_second,
        )
        files = WeightsFiles(FileDisk(state_directory), resources)
        await files.restore_stripes()
        async with transport, TaskScope() as scope:
            scope.create_task(files.run(lambda error: on_event(RequestFailed(str(error)))))
            yield Participant(
                resources,
                build_enrollment(run, invitation.invite, invite_key, signing_key),
                signing_key,
                settings or ParticipantSettings(),
                transport=transport,
                engine=engine,
                runner=ProgramRunner(resources.program, engine),
                random=Random(),
                on_event=on_event,
            )


async def _fetch_run(
    invitation: Invitation,
    retry_timeout_ms: int | None,
    on_event: Callable[[ParticipantEvent], None],
) -> tuple[Run, dict[str, str]]:
    async with connect_run(
        invitation.replica_urls,
        invitation.owner_key,
        system_roots=invitation.system_roots,
        retry_timeout_ms=retry_timeout_ms,
        on_retry=lambda error: on_event(RequestFailed(str(error))),
    ) as connection:
        if connection.run.run_id != invitation.run_id:
            raise VerificationError(
                f"the invite is for run {invitation.run_id.hex()}, "
                f"but its URLs serve run {connection.run.run_id.hex()}"
            )
        return connection.run, connection.transport.node_urls


def _read_key(path: Path) -> SigningKey | None:
    if not path.exists():
        return None
    return SigningKey(read_record_file(path, _KEY_FILE_KIND, bytes, is_secret=True))


def _create_key(path: Path) -> SigningKey:
    seed = secrets.token_bytes(KEY_SEED_BYTES)
    write_record_file(path, _KEY_FILE_KIND, seed, is_secret=True)
    return SigningKey(seed)
