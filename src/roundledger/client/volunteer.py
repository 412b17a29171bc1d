"""Takes part in a run from this machine: its key, its self-test and its resource limits."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import ExitStack, asynccontextmanager
from pathlib import Path
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from roundledger.client.calls.connection import DEFAULT_RETRY_TIMEOUT_MS, connect_run
from roundledger.client.calls.key_generations import synchronize_generations
from roundledger.client.calls.node_urls import UrlFollower, list_replica_urls, read_node_urls
from roundledger.client.calls.session import Session
from roundledger.client.download.weights_files import WeightsFiles
from roundledger.client.duties.context import ParticipantSettings, RunResources
from roundledger.client.duties.participant import Participant
from roundledger.client.duties.signing_history import SigningHistory
from roundledger.client.enrollment.invitation import Invitation, parse_invitation
from roundledger.client.enrollment.profiles import publish_profile
from roundledger.client.events import (
    DisputeJoined,
    Enrolled,
    ParticipantEvent,
    ProgressChanged,
    RequestFailed,
    ServersChanged,
)
from roundledger.client.execution.compute import ComputeEngine
from roundledger.client.execution.hash_seeds import (
    has_pinned_hash_seed,
    restart_command,
    restart_with_hash_seed,
)
from roundledger.client.execution.reinstallation import restart_when_restored, verify_restart
from roundledger.client.execution.runner import ProgramRunner
from roundledger.client.execution.trace_files import TraceFiles
from roundledger.client.local.machine import Machine, MachinePlan
from roundledger.client.local.machine import ResourceLimits as ResourceLimits
from roundledger.client.local.state_directory import (
    create_key,
    delete_weights,
    get_key_path,
    list_invitations,
    read_key,
    repair_links,
    select_invitation,
)
from roundledger.client.successors.certificate_store import CertificateStore
from roundledger.client.successors.succession import (
    KeyRefusedError,
    SuccessorReplacedError,
    SuccessorWatcher,
    fetch_handover,
    fetch_unredeemed_handover,
    follow_successor,
)
from roundledger.client.successors.verdict_reports import VerdictReports
from roundledger.concurrency import TaskScope
from roundledger.network.http_transport import HttpTransport
from roundledger.network.runtime import limit_loaded_thread_pools, limit_malloc_arenas
from roundledger.network.tls import normalize_url
from roundledger.protocol.digests import Digest
from roundledger.protocol.enrollment import build_enrollment
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.manifest import Run
from roundledger.protocol.orders import HandOver
from roundledger.protocol.profiles import normalize_name
from roundledger.protocol.replies import InvalidRequestError, RequestError, WrongNodeError
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import SigningKey
from roundledger.protocol.upload_credentials import format_credential
from roundledger.storage.disk import FileDisk
from roundledger.storage.installed_programs import (
    ReleaseGuard,
    create_release_guard,
    find_outdated_import,
    has_release_changed,
    verify_installed_program,
)
from roundledger.training.program import Program
from roundledger.training.registry import is_built_in


class _Location(NamedTuple):
    """The run to which an invite leads."""

    invitation: Invitation
    saved_key: SigningKey | None
    watcher: SuccessorWatcher
    # Those to the runs that this volunteer has left.
    earlier_invitations: list[Invitation]
    run: Run
    node_urls: dict[str, str]
    reached_url: str
    # Set if the run was handed over before the invite was redeemed.
    missed_handover: HandOver | None


@asynccontextmanager
async def join_run(
    invitation: Invitation | str,
    state_directory: Path | str,
    *,
    settings: ParticipantSettings | None = None,
    limits: ResourceLimits | None = None,
    device: str = "auto",
    on_event: Callable[[ParticipantEvent], None] = lambda event: None,
    may_restart_process: bool = False,
    run_id: Digest | None = None,
    machine: Machine | None = None,
    participant_number: int = 0,
    name: str | None = None,
    team: str | None = None,
) -> AsyncIterator[Participant]:
    """Lock `state_directory`, verify the run and this machine, and yield a participant to `run`.

    A plug-in needs a `PYTHONHASHSEED` of 1 to 8. Without one, this raises `ConfigurationError` or,
    with `may_restart_process`, starts the process's command again. It then also does so, instead
    of raising `VerificationError`, if an imported module has been replaced, and while the block
    runs, once the plug-in's files have been replaced and are the original ones again.

    It joins the last successor that the volunteer has followed, unless `run_id` names another of
    its runs. If the owner replaces that successor, the block ends with `SuccessorReplacedError`.

    Several calls can share one download of the weights through a `machine`, which then replaces
    `limits` and `device`. Each has another `participant_number` below its `participant_count`.

    `name` and `team` become public. None keeps the present one, and an empty string removes it.
    """
    name, team = name and normalize_name(name, "name"), team and normalize_name(team, "team")
    invitation = parse_invitation(invitation) if isinstance(invitation, str) else invitation
    state_directory = Path(state_directory)
    machine = machine or Machine(limits or ResourceLimits(), device)
    limit_loaded_thread_pools()  # `ComputeEngine` counts each computation as one thread.
    limit_malloc_arenas()
    with ExitStack() as lock:
        lock.enter_context(machine.lock_directory(state_directory))
        await asyncio.to_thread(synchronize_generations, state_directory, invitation.owner_key)
        while True:
            location = await _locate_run(invitation, state_directory, run_id, on_event)
            if location.missed_handover and not run_id:
                if await _follow_handover(location, state_directory, on_event):
                    continue
                raise KeyRefusedError("the run's successor refuses the invite; ask for a new one")
            run, node_urls, saved_key = location.run, location.node_urls, location.saved_key
            program_name = run.manifest.recipe.program.name
            is_plugin = not is_built_in(program_name)
            if is_plugin and not await asyncio.to_thread(has_pinned_hash_seed):
                lock.close()
                invite = invitation.invite.body
                number = invite.invite_id[0] if invite.invite_id else invite.participant_index
                restart_with_hash_seed(number, may_restart=may_restart_process)
            outdated_path = await asyncio.to_thread(find_outdated_import, program_name)
            if may_restart_process and (
                outdated_path or await asyncio.to_thread(has_release_changed, program_name)
            ):
                lock.close()
                restart_command()
            if outdated_path:
                raise VerificationError(
                    f"{outdated_path} was replaced while this process ran, and program "
                    f"{program_name!r} may depend on it; start it again"
                )
            try:
                async with verify_restart(on_event) as changed_names:
                    plan, programs = await _test_devices(run, machine, participant_number)
                    guard = await asyncio.to_thread(
                        create_release_guard, program_name, changed_names
                    )
                break
            except (ConfigurationError, VerificationError):
                # A hand-over is how a run changes its program, and this may be the next release.
                if run_id or not await _follow_handover(location, state_directory, on_event):
                    raise
        for warning in () if participant_number else plan.warnings:
            on_event(RequestFailed(warning))
        lock.enter_context(plan.use_cache())
        resources = RunResources(run, node_urls, plan.cache)
        resources.spare_memory = plan.spare_memory
        resources.program, limits = programs[0], machine.participant_limits
        settings = settings or ParticipantSettings()
        if len(programs) > settings.max_parallel_audits:
            settings = replace(settings, max_parallel_audits=len(programs))
        invitation, watcher = location.invitation, location.watcher
        key_path = get_key_path(state_directory, invitation)
        # The key is durable before the invite, which works only once, is redeemed for it.
        signing_key = saved_key or await asyncio.to_thread(create_key, key_path)
        signing_history = None
        if is_plugin:
            history_path = key_path.with_suffix(".headers")
            signing_history = await asyncio.to_thread(SigningHistory, history_path)
            if error := signing_history.read_error:
                on_event(RequestFailed(f"{error}; it will be replaced"))
        invite_key = SigningKey(invitation.invite_key_seed)
        trace_files = TraceFiles(state_directory)
        resources.store_value = trace_files.store_value
        runner = _create_runner(machine, plan, programs, guard)
        runner.limit_memory(plan.spare_memory, trace_files)
        transport = HttpTransport(
            {},
            invitation.trust,
            run_id=run.run_id,
            upload_bytes_per_second=limits.upload_bytes_per_second,
            download_bytes_per_second=limits.download_bytes_per_second,
        )
        # A silent URL costs a timeout, so the list that has just worked is tried first.
        if location.reached_url in map(normalize_url, node_urls.values()):
            transport.add_node_urls(node_urls)
        transport.add_node_urls(invitation.node_urls)
        transport.add_node_urls(node_urls)
        url_follower = UrlFollower(transport, resources, node_urls, key_path.with_suffix(".urls"))

        def set_credential(index: int | None) -> None:
            if index is not None:
                participant_index = ParticipantIndex(index)
                transport.credential = format_credential(run.run_id, participant_index, signing_key)

        set_credential(invitation.invite.body.fixed_index)

        def handle_event(event: ParticipantEvent) -> None:
            if isinstance(event, Enrolled):  # A restored ledger can assign another index.
                set_credential(event.participant_index)
            elif isinstance(event, RequestFailed | DisputeJoined | ServersChanged):
                url_follower.refresh_requested.set()
                watcher.check_requested.set()
            elif isinstance(event, ProgressChanged):
                watcher.has_run_answered = True
            on_event(event)

        resources.certificate_store = CertificateStore(key_path.with_suffix(".certificate"))
        resources.verdict_reports = VerdictReports(run, key_path)
        files = None
        async with machine.start_lock:
            if not plan.has_weights_files:
                # The key that owns this directory may not have followed, and so not cleared it.
                directory = machine.weights_directory or state_directory
                await asyncio.to_thread(delete_weights, directory, location.earlier_invitations)
                disk = FileDisk(directory)
                await (files := WeightsFiles(disk, resources)).restore_stripes()
                plan.has_weights_files = True
                lock.callback(setattr, plan, "has_weights_files", False)
        async with transport, TaskScope() as scope:
            if files:
                scope.create_task(files.run(lambda error: on_event(RequestFailed(str(error)))))
            scope.create_task(url_follower.run())
            scope.create_task(watcher.run())
            if guard and may_restart_process:
                scope.create_task(restart_when_restored(guard.read_restored_state))
            participant = Participant(
                resources,
                build_enrollment(run, invitation.invite, invite_key, signing_key),
                signing_key,
                settings,
                transport=transport,
                engine=runner.engine,
                runner=runner,
                random=Random(),
                on_event=handle_event,
                signing_history=signing_history,
                download_limit=transport.download_limit,
            )
            try:
                await _enroll_key(participant, key_path, is_new=saved_key is None)
            except InvalidRequestError as error:
                if invitation.invite.body.link and await fetch_handover(
                    invitation, state_directory
                ):
                    raise SuccessorReplacedError("the run was handed over meanwhile") from error
                raise
            if invitation.invite.body.fixed_index is None:
                set_credential(participant.participant_index)
            if (name, team) != (None, None):
                session = Session(transport, NodeRole.REPLICA.select_names(node_urls), Random())
                index = participant.participant_index
                publication = publish_profile(session, run.run_id, index, signing_key, name, team)
                scope.create_task(_report_refusal(publication, on_event))
            yield participant


async def _report_refusal(
    publication: Awaitable[None], on_event: Callable[[ParticipantEvent], None]
) -> None:
    try:
        await publication
    except RequestError as error:
        on_event(RequestFailed(f"the name and team are unchanged: {error}"))


async def _locate_run(
    first_invitation: Invitation,
    state_directory: Path,
    run_id: Digest | None,
    on_event: Callable[[ParticipantEvent], None],
) -> _Location:
    while True:
        invitations = await asyncio.to_thread(list_invitations, state_directory, first_invitation)
        await asyncio.to_thread(repair_links, state_directory, invitations)
        invitation = select_invitation(invitations, run_id)
        candidates = [invitation] if run_id else invitations
        watcher = SuccessorWatcher(
            state_directory,
            candidates,
            lambda error: on_event(RequestFailed(str(error))),
        )
        key_path = get_key_path(state_directory, invitation)
        saved_key = await asyncio.to_thread(read_key, key_path)
        # A volunteer that has reached the run before waits out an outage; a new one reports it.
        retry_timeout_ms = None if saved_key else DEFAULT_RETRY_TIMEOUT_MS
        saved_urls = await asyncio.to_thread(read_node_urls, key_path.with_suffix(".urls"))
        try:
            try:
                async with TaskScope() as scope:
                    scope.create_task(watcher.run(is_failing=True))
                    result = await _fetch_run(invitation, saved_urls, retry_timeout_ms, on_event)
            except VerificationError:
                if not run_id:
                    await watcher.check_urls()
                raise
            return _Location(invitation, saved_key, watcher, candidates[:-1], *result)
        except SuccessorReplacedError:
            if run_id:  # That run is gone, and `run_id` admits no other.
                raise


async def _follow_handover(
    location: _Location, state_directory: Path, on_event: Callable[[ParticipantEvent], None]
) -> bool:
    handover = location.missed_handover or await fetch_handover(
        location.invitation, state_directory
    )
    if not handover:
        return False
    return await follow_successor(
        location.invitation,
        state_directory,
        handover,
        lambda error: on_event(RequestFailed(f"waiting for the run's successor: {error}")),
        run_id=location.run.run_id,
    )


async def _test_devices(
    run: Run, machine: Machine, participant_number: int
) -> tuple[MachinePlan, list[Program]]:
    plan = await machine.load_plan(run)
    programs = plan.programs[participant_number :: machine.participant_count]
    digests = run.manifest.program_digest, run.manifest.extensions.self_test_digests
    for program in programs:
        async with machine.start_lock:
            await asyncio.to_thread(verify_installed_program, program, *digests)
    return plan, programs


def _create_runner(
    machine: Machine, plan: MachinePlan, programs: list[Program], guard: ReleaseGuard | None
) -> ProgramRunner:
    count, engines = plan.budget.execution_count, []
    for program in programs:
        engines.append(ComputeEngine(count, duty_cycle=machine.compute_duty_cycle(program, count)))
        if guard:
            engines[-1].verify_environment = guard.verify_never_changed
    runner = ProgramRunner(programs[0], engines[0])
    for program, engine in zip(programs[1:], engines[1:], strict=True):
        runner.add_device(program, engine)
    return runner


async def _enroll_key(participant: Participant, key_path: Path, *, is_new: bool) -> None:
    try:
        await participant.enroll()
    except InvalidRequestError as error:
        if is_new and not await participant.is_key_enrolled():
            await asyncio.to_thread(key_path.unlink)
        if "already" not in str(error):
            error_type = KeyRefusedError if "revoked" in str(error) else InvalidRequestError
            raise error_type(f"{error}. Ask the owner for a new invite") from error
        raise InvalidRequestError(
            f"{error}. An invite works only with the key that first used it: restore that key "
            f"as {key_path}, or name its directory with --state-directory. "
            "Otherwise, ask the owner for a new invite"
        ) from error


async def _fetch_run(
    invitation: Invitation,
    saved_urls: dict[str, str],
    retry_timeout_ms: int | None,
    on_event: Callable[[ParticipantEvent], None],
) -> tuple[Run, dict[str, str], str, HandOver | None]:
    """Return the last fields of `_Location`."""
    try:
        async with connect_run(
            list_replica_urls(invitation, saved_urls),
            invitation.owner_key,
            run_id=invitation.run_id,
            system_roots=invitation.system_roots,
            retry_timeout_ms=retry_timeout_ms,
            on_retry=lambda error: on_event(RequestFailed(str(error))),
        ) as connection:
            handover = await fetch_unredeemed_handover(connection, invitation)
            return connection.run, connection.published_urls, connection.reached_url, handover
    except WrongNodeError as error:
        raise VerificationError(
            f"the invite is for run {invitation.run_id.hex()}, but none of its URLs serves that "
            f"run: {error}"
        ) from error
