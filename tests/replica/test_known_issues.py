"""Open bugs of a replica's sign-up. Each test asserts what the product lacks."""

from contextlib import suppress

from roundledger.protocol.replies import UnavailableError
from roundledger.server.replica.admission import queue
from tests.replica.test_applications import KEYED_RUN, apply_from, create_application, run_scenario
from tests.support.known_issues import expect_failure
from tests.support.links import build_link_token


@expect_failure("all links share one queue", raises=UnavailableError)
def test_flood_of_one_link_leaves_room_for_an_applicant_of_another(monkeypatch):
    monkeypatch.setattr(queue, "MAX_APPLICATION_COUNT", 8)
    token = build_link_token(KEYED_RUN, 2, is_party=False, is_host=True)

    async def check_flood(cluster, session):
        for number in range(16):
            with suppress(UnavailableError):
                await apply_from(cluster, f"flood {number}", create_application(number))
        await apply_from(cluster, "honest", create_application(999, token))

    run_scenario(check_flood)
