"""Every stripe asks for room, so an answer must not visit every stripe."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

from roundledger.server.aggregator.store.space import DiskSpace, SpaceUse

STRIPE_COUNT = 100


def test_checks_of_all_stripes_sum_the_reservation_once():
    stripe = Mock(count_finishing_bytes=lambda host_count, _: host_count)
    stripe.count_round_bytes.return_value = 0
    state, context = SimpleNamespace(active_hosts=[0], rounds={}), Mock()
    context.disk.get_free_bytes.return_value = 1000
    space = DiskSpace(context, SimpleNamespace(state=state), [stripe] * STRIPE_COUNT, 0)
    space.snapshot_reservations.append(count_snapshot_bytes := Mock(return_value=0))
    asyncio.run(space.measure_disk())
    assert all(space.has_room(900, SpaceUse.OPTIONAL) for _ in range(STRIPE_COUNT))
    assert stripe.count_round_bytes.call_count == STRIPE_COUNT

    state.active_hosts.append(1)
    assert space.count_required_bytes() == 2 * STRIPE_COUNT
    count_snapshot_bytes.return_value = 800
    asyncio.run(space.measure_disk())
    assert not space.can_open_round()
