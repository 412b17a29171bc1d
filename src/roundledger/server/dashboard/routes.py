"""Serves the dashboard's static files. They read everything else from the public API."""

from collections.abc import Mapping
from functools import partial
from importlib.resources import files
from pathlib import PurePath

import msgspec

from roundledger.network.http_pages import Page
from roundledger.network.http_server import HttpServer
from roundledger.network.http_stream import format_headers
from roundledger.protocol.rpc import NodeRole

CONTENT_TYPES = {
    ".html": "text/html",
    ".css": "text/css",
    ".js": "text/javascript",
    ".svg": "image/svg+xml",
}
# Trusted Types make the browser refuse every way of parsing a string as markup or code.
CONTENT_SECURITY_POLICY = (
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
    "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'; trusted-types 'none'"
)
RESPONSE_HEADERS = {
    "Content-Security-Policy": CONTENT_SECURITY_POLICY,
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}


def _build_replica_page(node_urls: Mapping[str, str]) -> Page:
    """`/v1/run` has the same URLs, but a replica without a majority does not answer it."""
    urls = {name: node_urls[name] for name in NodeRole.REPLICA.select_names(node_urls)}
    headers = RESPONSE_HEADERS | {"Content-Type": "application/json"}
    return Page(msgspec.json.encode(urls), format_headers(headers))


def add_dashboard_routes(server: HttpServer, node_urls: Mapping[str, str] | None = None) -> None:
    server.add_page("/dashboard/replicas.json", partial(_build_replica_page, node_urls or {}))
    for file in files(__package__).joinpath("static").iterdir():
        if content_type := CONTENT_TYPES.get(PurePath(file.name).suffix):
            path = "/" if file.name == "index.html" else f"/dashboard/{file.name}"
            headers = RESPONSE_HEADERS | {"Content-Type": f"{content_type}; charset=utf-8"}
            server.add_page(path, partial(Page, file.read_bytes(), format_headers(headers)))
