import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from roundledger.client.successors import descent


def build_manifest(run_id, parent_id):
    return SimpleNamespace(run_id=run_id, parent=SimpleNamespace(run_id=parent_id), owner_key=b"")


@pytest.mark.parametrize(("closed_id", "expected"), [(b"parent", True), (b"unrelated", False)])
def test_only_a_closing_on_the_chain_of_parents_proves_descent(monkeypatch, closed_id, expected):
    monkeypatch.setattr(descent, "compute_run_id", lambda manifest: manifest.run_id)
    monkeypatch.setattr(descent, "verify_closing", Mock())
    closing, connection = Mock(), Mock()
    closing.body.certificate.manifest.body = build_manifest(closed_id, b"first")
    closing.body.certificate.finalization.ancestors = ()
    connection.run.manifest = build_manifest(b"restored", b"parent")
    connection.session.call_replica = AsyncMock(return_value=SimpleNamespace(closings=[closing]))
    assert asyncio.run(descent.is_descendant_of(connection, b"first")) is expected
