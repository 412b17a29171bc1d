"""Aggregators can outlast every replica that a client knows, and name the present ones.

A token's format has only replicas' URLs, so theirs are in a fragment, which earlier releases drop.
"""

from collections.abc import Iterable, Mapping, Sequence

from roundledger.network.tls import normalize_url, select_valid_urls
from roundledger.protocol.rpc import NodeRole

MAX_FALLBACK_COUNT = 3


def attach_fallback_urls(
    replica_urls: Sequence[str], node_urls: Mapping[str, str]
) -> tuple[str, ...]:
    """Append the newest aggregators of `node_urls` to the last of `replica_urls`."""
    valid_urls = select_valid_urls(node_urls)
    names = NodeRole.AGGREGATOR.select_names(valid_urls)[-MAX_FALLBACK_COUNT:]
    fragment = "".join(f"#{normalize_url(valid_urls[name])}" for name in names)
    return *replica_urls[:-1], *(url + fragment for url in replica_urls[-1:])


def list_fallback_urls(replica_urls: Iterable[str]) -> list[str]:
    """A dashboard's fragment is no URL."""
    parts = (part for url in replica_urls for part in url.split("#")[1:])
    return list(select_valid_urls({part: part for part in parts}))[: 2 * MAX_FALLBACK_COUNT]


def normalize_replica_url(url: str) -> str:
    return "#".join(map(normalize_url, (url, *list_fallback_urls([url]))))
