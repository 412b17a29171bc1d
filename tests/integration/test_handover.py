"""A run of the first release moves to the current rules and another shape, with its volunteer."""

import asyncio
import re
import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from roundledger.client.enrollment.invitation import format_invitation, parse_invitation
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.requests import open_session
from roundledger.protocol.api.ownership import CLAIM_INVITE, ClaimRequest, InviteClaim
from roundledger.protocol.replies import InvalidRequestError
from roundledger.server.ledger_identity.markers import write_stamp
from roundledger.storage.disk import FileDisk
from roundledger.training.aggregation import StripeState
from roundledger.verify.exporting.export_directory import open_export
from tests.compatibility.generate import RELEASES_DIRECTORY, VOLUNTEER
from tests.support.commands import (
    list_orders,
    run_command,
    run_failing,
    run_json,
    start_cluster,
    start_command,
    wait_for_status,
)
from tests.support.ports import find_free_ports
from tests.support.runs import derive_key


def edit_run_file(path, **values):
    text = path.read_text()
    for name, value in values.items():
        text = re.sub(rf"^#?{name} =.*$", f"{name} = {value}", text, count=1, flags=re.MULTILINE)
    path.write_text(text)


def assert_same_optimizer(old_run, certificate, export):
    """Split the successor's one stripe at the old bounds, and compare the digests."""
    weights, recipe = export.read_initial_weights(0), old_run.manifest.recipe
    state = StripeState.from_buffers(weights.tobytes(), export.read_initial_optimizer(0))
    parts = (
        np.split(item, recipe.stripe_bounds[1:-1], -1) for item in (weights, state.optimizer_rows)
    )
    states = [
        StripeState.from_rows(recipe, *pair, state.step_count) for pair in zip(*parts, strict=True)
    ]
    assert certificate["checkpoint"] == {
        "stripe_weights": [item.weights_digest.hex() for item in states],
        "stripe_optimizers": [item.optimizer_digest.hex() for item in states],
    }


async def claim_with_another_key(owner):
    claim = derive_key("stranger").sign(owner.run.run_id, InviteClaim(VOLUNTEER))
    async with open_session(owner.directory) as session:
        await session.call_replica(CLAIM_INVITE, ClaimRequest(claim))


def check_ended_run(old, new, url, key):
    """Each command that describes a checkpoint of the old run names the successor."""
    successor_url = Owner(new).directory.read_urls().urls["replica-0"]
    status, model = run_json("status", old), old.parent / "last"
    assert status["successor_urls"] == [successor_url]
    fetch = "fetch", url, *key, "--output", model
    assert successor_url in run_command(*fetch, "--round", status["final_round"]).stdout
    assert successor_url in (model / "README.md").read_text()
    for options in [(), ("--url", url)]:
        assert run_json("verify", model, *key, *options)["successor_urls"] == [successor_url]


def test_volunteer_follows_a_released_run_to_its_successor(tmp_path):
    shutil.unpack_archive(RELEASES_DIRECTORY / "0.1.0-interrupted.tar.xz", tmp_path)
    old, new = tmp_path / "run", tmp_path / "next"
    key = ("--owner-key", (tmp_path / "owner-key.txt").read_text())
    # An upgrade leaves the directories in place, whereas unpacking has made them copies.
    for path in old.glob("nodes/replica-*/data"):
        write_stamp(FileDisk(path))
    with start_cluster(old) as old_cluster:
        urls = tuple(old_cluster["node_urls"][f"replica-{index}"] for index in range(3))
        invitation = replace(
            parse_invitation((tmp_path / "volunteer.invite").read_text()), replica_urls=urls
        )
        join = ("join", format_invitation(invitation), "--state-directory", tmp_path / "volunteer")
        run_json("submit", old, tmp_path / "resume.orders")
        run_json("hand-over", old, new, "--draft")
        assert "text_file" in run_failing("hand-over", old, new)
        assert len(list_orders(old)) == 2
        edit_run_file(
            new / "run.toml",
            text_file='"../export/dataset.bin"',
            first_port=find_free_ports(),
            replica_count=1,
            stripe_count=1,
            last_round=2,
        )
        with start_command(tmp_path / "volunteer.log", *join) as volunteer:
            assert run_json("hand-over", old, new)["owner_key"] == key[1]
            check_ended_run(old, new, urls[0], key)
            with start_command(tmp_path / "up.log", "up", new, "--json") as new_cluster:
                new_cluster.stdout.readline()
                wait_for_status(new, lambda status: status["is_run_complete"])
                assert b"The run is complete. (credited rounds: 2" in volunteer.stdout.read()
                assert run_json(*join)["final_round"] == 2
                with pytest.raises(InvalidRequestError, match="invite-claim signature"):
                    asyncio.run(claim_with_another_key(Owner(new)))
                url = Owner(new).directory.read_urls().urls["replica-0"]
                run_json("export", tmp_path / "next-export", "--url", url, *key)
                run_json("fetch", url, *key, "--fully-verified", "--output", tmp_path / "model")
                latest = run_json("fetch", urls[0], *key, "--output", tmp_path / "latest")
                assert latest["run_id"] == Owner(new).run.run_id.hex()
                assert "has a successor at" in latest["notices"][0]
                (parent,) = run_json("verify", tmp_path / "model", *key, "--url", url)[
                    "ancestors"
                ].values()
    assert run_json("replay", tmp_path / "next-export", *key, "--reexecute")["final_rounds"] == 2
    assert_same_optimizer(Owner(old).run, parent, open_export(tmp_path / "next-export", None))
    invites = Owner(new).directory.get_node_directory("replica-0").read_inherited_invites()
    assert list(invites) == [VOLUNTEER]
    assert Owner(new).count_invites() == Owner(old).count_invites()
