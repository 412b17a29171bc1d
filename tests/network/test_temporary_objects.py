"""Objects that a rollback or a takedown can change."""

import pytest

from roundledger.protocol.api.stripes import ByteRange
from tests.network import support
from tests.network.test_http import ETAG, OBJECT_PATH, build_request, exchange_once


@pytest.mark.parametrize("headers", [{}, {"If-None-Match": ETAG}])
def test_a_temporary_object_is_neither_cached_nor_revalidated(headers, monkeypatch):
    monkeypatch.setattr(support, "ByteRange", lambda *fields: ByteRange(*fields, False))
    response, _ = exchange_once(build_request("GET", OBJECT_PATH, headers))
    assert (response.status, response.body) == (200, b"0123456789")
    assert response.headers["Cache-Control"] == "no-store"
    assert "ETag" not in response.headers
