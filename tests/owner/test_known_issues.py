"""Open bugs of the owner's commands. Each test asserts what the product lacks."""

from roundledger.client.enrollment.invitation import decode_token
from tests.support.commands import (
    create_small_run,
    run_command,
)
from tests.support.known_issues import check_precondition, expect_failure


@expect_failure("a token has only the URLs of the replicas")
def test_invite_has_an_address_that_outlasts_the_removal_of_its_replicas(tmp_path):
    create_small_run(tmp_path, replica_count=1)
    _, payload, _ = decode_token(run_command("invite", tmp_path).stdout)
    url_count = payload.count(b"://")
    check_precondition(url_count, "the token has the replica's URL")
    assert url_count > 1
