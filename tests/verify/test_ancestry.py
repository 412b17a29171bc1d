"""A checkpoint of a successor run accounts for its ancestors, or says that it cannot."""

import dataclasses
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from roundledger.protocol.errors import ForkError, VerificationError
from roundledger.protocol.manifest import ParentLink, PolicyV2, sign_manifest
from roundledger.protocol.orders import Order, Withdraw
from roundledger.protocol.signatures import Signed
from roundledger.verify.checkpoints.fetch import (
    CheckpointRefusedError,
    FetchedCheckpoint,
    Selection,
    _check_ancestry,
)
from roundledger.verify.checkpoints.model_card import describe_ancestry
from roundledger.verify.downloads import fetch_verified_certificate
from roundledger.verify.evidence import ancestry as ancestry_module
from roundledger.verify.evidence.ancestry import AncestorSources, Ancestry, fetch_ancestry
from roundledger.verify.evidence.findings import _describe_certificate
from tests.support.runs import build_test_run, derive_key
from tests.verify.conftest import FAKE_ROUND

OTHER_OWNER = derive_key("other owner")


@pytest.fixture
def build_child(finished_run, monkeypatch):
    """`parent.invalid` serves the finished run, and every other URL another run of its owner."""

    @asynccontextmanager
    async def connect_run(urls, owner_key, **_):
        if owner_key != finished_run.owner_key:
            raise VerificationError("another owner")
        cluster = finished_run.cluster
        if "parent.invalid" in urls:
            yield SimpleNamespace(run=cluster.run, session=cluster.create_session("user"))
        else:
            yield SimpleNamespace(run=build_test_run().run, session=None)

    def build_run(round_number, owner=OTHER_OWNER, checkpoint_digest=None, **fields):
        parent = finished_run.query_cluster(fetch_verified_certificate, round_number)
        digest = checkpoint_digest or parent.finalization.checkpoint.compute_digest()
        link = ParentLink(parent.run.run_id, round_number, digest, unaudited_count=1)
        manifest = build_test_run(PolicyV2()).run.manifest
        return sign_manifest(
            replace(manifest, parent=link, owner_key=owner.public_key, **fields), owner
        )

    monkeypatch.setattr(ancestry_module, "connect_run", connect_run)
    return build_run


def query_ancestry(finished_run, child, *sources):
    return finished_run.query_cluster(
        lambda *_: fetch_ancestry(child.manifest, AncestorSources(*sources))
    )


def test_parent_is_found_through_the_manifest_or_the_caller(finished_run, build_child):
    key, urls = finished_run.owner_key, ("other.invalid", "parent.invalid")
    for child, sources, is_found in [
        (build_child(1, parent_owner_key=key, parent_urls=urls[1:]), (), True),
        (build_child(1, derive_key("owner")), (urls,), True),
        (build_child(1), (urls, [key]), True),
        (build_child(1), (urls,), False),
    ]:
        ancestry = query_ancestry(finished_run, child, *sources)
        own = finished_run.query_cluster(fetch_verified_certificate, 1)
        assert "ancestors" not in _describe_certificate(own).checks_not_run
        assert "ancestors" not in _describe_certificate(own).add_ancestry(Ancestry()).checks_run
        inherited = dataclasses.replace(own, run=child)
        assert inherited.unaudited_count == own.unaudited_count + 1
        findings = _describe_certificate(inherited).add_ancestry(ancestry)
        assert ("ancestors" in findings.checks_run) == is_found
        fetched = FetchedCheckpoint(child, 1, None, None, None, ancestry)
        for names in (findings.checks_not_run, fetched.checks_not_run):
            assert ("ancestors" in names) != is_found
        assert ("does not account" in describe_ancestry(ancestry)[-1]) != is_found
    partial_ancestry = Ancestry((own,), child.manifest.parent)
    assert "ancestors" in findings.add_ancestry(partial_ancestry).checks_not_run


def test_parent_with_another_checkpoint_is_a_fork(finished_run, build_child):
    with pytest.raises(ForkError):
        query_ancestry(
            finished_run, build_child(1, derive_key("owner"), bytes(32)), ["parent.invalid"]
        )


def test_parent_without_the_continued_round_is_a_fork(finished_run, build_child):
    manifest = build_child(1, derive_key("owner")).manifest
    manifest = replace(manifest, parent=replace(manifest.parent, round_number=99))
    with pytest.raises(ForkError, match="round 99"):
        query_ancestry(finished_run, SimpleNamespace(manifest=manifest), ["parent.invalid"])


def test_fetch_refuses_a_withdrawal_of_the_parent(finished_run, build_child):
    child = build_child(FAKE_ROUND, derive_key("owner"), parent_urls=("parent.invalid",))
    (parent,) = query_ancestry(finished_run, child).certificates
    _check_ancestry(Ancestry((parent,)), Selection(allow_advisory=True))
    order = Signed(Order(1, Withdraw(1, None, "reason", None, None)), b"")
    finalization = replace(parent.finalization, advisories=())
    clean, withdrawn = (
        Ancestry(
            (
                dataclasses.replace(
                    parent, certificate=replace(parent.certificate, finalization=item)
                ),
            )
        )
        for item in (finalization, replace(finalization, orders=(order,)))
    )
    _check_ancestry(clean, Selection())
    with pytest.raises(CheckpointRefusedError, match="Withdrawn"):
        _check_ancestry(withdrawn, Selection())
