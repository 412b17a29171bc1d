"""Open bugs of the owner's commands. Each test asserts what the product lacks."""

from roundledger.client.enrollment.invitation import decode_token
from roundledger.protocol.orders import ExcludeData
from tests.owner import test_hand_over
from tests.owner.test_hand_over import DOCUMENT
from tests.support.commands import (
    create_small_run,
    list_orders,
    run_command,
    run_json,
    start_cluster,
)
from tests.support.known_issues import check_precondition, expect_failure

old = test_hand_over.old


@expect_failure("the command only tells the owner to repeat it there")
def test_exclusion_reaches_an_existing_successor_or_fails(old, tmp_path):
    run_json("hand-over", old, new := tmp_path / "new")
    (tmp_path / "document").write_text(DOCUMENT)
    with start_cluster(new):
        result = run_command("data", "exclude", old, "--document", tmp_path / "document")
        actions = [order.body.action for order in list_orders(new)]
    assert result.returncode or any(isinstance(action, ExcludeData) for action in actions)


@expect_failure("a token has only the URLs of the replicas")
def test_invite_has_an_address_that_outlasts_the_removal_of_its_replicas(tmp_path):
    create_small_run(tmp_path, replica_count=1)
    _, payload, _ = decode_token(run_command("invite", tmp_path).stdout)
    url_count = payload.count(b"://")
    check_precondition(url_count, "the token has the replica's URL")
    assert url_count > 1
