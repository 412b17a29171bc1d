"""Counts what the run's archives hold of each round."""

import re
from collections import Counter

from roundledger.concurrency import run_concurrently
from roundledger.owner.directory import RunDirectory
from roundledger.protocol.rpc import NodeRole
from roundledger.server.aggregator.store.s3_archive import S3Archive

_ROUND_KEY = re.compile(r"[^/]+/stripe-\d+/(?P<round_number>\d+)/(?P<name>.+)")


async def count_archived_bytes(directory: RunDirectory) -> dict[int, int]:
    """Return the bytes of each round that every stripe has archived."""
    run, archives = directory.read_run(), {}
    for index in range(run.manifest.aggregator_count):
        node_directory = directory.get_node_directory(NodeRole.AGGREGATOR.format_name(index))
        if settings := node_directory.read_config().settings.aggregator.archive:
            archives[settings] = node_directory.path
    byte_counts, index_counts = Counter[int](), Counter[int]()
    for settings, path in archives.items():
        archive = S3Archive(settings, path)
        keys = await archive.list_keys(run.run_id.hex())
        matches = list(filter(None, map(_ROUND_KEY.fullmatch, keys)))
        objects = await run_concurrently(archive.inspect_object(item[0]) for item in matches)
        for match, info in zip(matches, objects, strict=True):
            round_number = int(match["round_number"])
            byte_counts[round_number] += info.summary.byte_count if info else 0
            index_counts[round_number] += match["name"] == "index"
    stripe_count = run.manifest.recipe.stripe_count
    return {key: value for key, value in byte_counts.items() if index_counts[key] == stripe_count}
