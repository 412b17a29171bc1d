"""Earlier releases let a successor keep its parent's `dataset_url`, which a takedown erases."""

from collections.abc import Sequence
from functools import partial

from roundledger.client.calls.connection import Connection, connect_run
from roundledger.client.calls.session import Session
from roundledger.client.successors.descent import is_descendant_of
from roundledger.owner.ordering.orders import fetch_handover
from roundledger.owner.requests import STATUS_TIMEOUT_MS
from roundledger.owner.setup.parent import ParentRun
from roundledger.protocol.errors import ConfigurationError, RoundledgerError
from roundledger.protocol.manifest import Run
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.takedowns import ChunkRange, merge_exclusions, merge_ranges
from roundledger.verify.evidence.closings import fetch_closings, find_closing


async def check_mirror_readers(
    session: Session, run: Run, ranges: Sequence[ChunkRange], *, skips_silent_runs: bool = False
) -> None:
    """Raise if a run that hand-overs link to `run` may still need `ranges` from the same mirror.

    A closed run reads nothing. Any other that does not answer may only be down.
    """
    recipe, owner_key = run.manifest.recipe, run.manifest.owner_key
    connect = partial(
        connect_run, owner_key=owner_key, system_roots=True, retry_timeout_ms=STATUS_TIMEOUT_MS
    )
    readers, failures = list[str](), list[str]()

    async def add_reader(other: Connection) -> None:
        if await _needs_chunks(other, recipe, ranges):
            readers.append(f"run {other.run.run_id.hex()} at {other.reached_url}")

    manifest, closings = run.manifest, await fetch_closings(session)
    try:
        while (link := manifest.parent) and manifest.parent_owner_key == owner_key:
            if closing := find_closing(closings, link.run_id):
                manifest = closing.body.certificate.manifest.body
                continue
            async with connect(manifest.parent_urls, run_id=link.run_id) as parent:
                await add_reader(parent)
                manifest = parent.run.manifest
    except RoundledgerError as error:
        failures.append(f"an ancestor that is not retired did not answer ({error})")
    try:
        urls = await _fetch_successor_urls(session, run)
        while urls:
            async with connect(urls) as successor:
                if not await is_descendant_of(successor, run.run_id):
                    break
                await add_reader(successor)
                urls = await _fetch_successor_urls(successor.session, run := successor.run)
    except RoundledgerError as error:
        failures.append(f"a successor did not answer ({error})")
    if readers:
        raise ConfigurationError(
            f"{readers[0]} reads this data from the same dataset_url, and can stop once you erase "
            "it there; repeat `data exclude` in that run, and try again once its earlier rounds "
            "are final"
        )
    if failures and not skips_silent_runs:
        raise ConfigurationError(
            f"{failures[0]}, and may read this data from the same dataset_url; start it, or pass "
            "--skip-related-runs if it is gone or has another dataset_url"
        )


async def _fetch_successor_urls(session: Session, run: Run) -> Sequence[str]:
    return handover.replica_urls if (handover := await fetch_handover(session, run)) else ()


async def _needs_chunks(other: Connection, recipe: Recipe, ranges: Sequence[ChunkRange]) -> bool:
    manifest = other.run.manifest
    if manifest.recipe.dataset != recipe.dataset or not ParentRun(manifest).shares_mirror(recipe):
        return False
    exclusions = (await other.fetch_takedowns()).exclusions
    final_round = (await other.fetch_status()).final_round
    unread = merge_exclusions([item for item in exclusions if item.first_round <= final_round + 1])
    return merge_ranges((*unread, *ranges)) != unread
