"""An in-memory network with seeded delay, loss, duplication and one-way partitions.

network = SimulatedNetwork(loop)
network.attach("replica-0", service, process)
await network.create_transport("host-7").call("replica-0", endpoint, request, timeout_ms=500)

Requests and replies are encoded and decoded as on a socket, so nodes share no objects.
"""

import contextvars
import itertools
import random
from collections import defaultdict

from roundledger.protocol.encoding import decode, encode_buffers
from roundledger.protocol.errors import DecodingError
from roundledger.protocol.replies import (
    InvalidRequestError,
    RequestError,
    UnavailableError,
    build_error,
)
from roundledger.protocol.rpc import authorize_caller


class SimulatedNetwork:
    def __init__(self, loop):
        self.loop = loop
        self.random = random.Random(loop.random.getrandbits(64))
        # These apply to each request and each reply independently.
        self.delay_ms = (0.1, 2.0)
        self.loss_rate = 0.0
        self.duplication_rate = 0.0
        # The share of messages whose delay comes from `long_delay_ms` instead.
        self.long_delay_rate = 0.0
        self.long_delay_ms = (100.0, 3000.0)
        # The range of the delay after which a call that lost a message fails. None: it times out.
        self.reset_delay_ms = None
        # Whether a handler is cancelled when its caller gives up, as by a closed connection.
        self.cancels_handlers = False
        self.blocked_links = set()  # (source name, target name)
        # Called with (source, target, endpoint, request, reply or error) when a handler ends.
        self.observe_call = None
        # Each maps (source, target, endpoint, message type, encoding) to the encoding to deliver.
        self.message_editors = []
        self.message_count = 0
        # By node name, and then by gateway name: a service and a process that clients may reach.
        self.gateways = {}
        # By process: the source and the target of each unanswered call of a client to a gateway.
        self._gateway_calls = defaultdict(dict)
        self._nodes = {}
        self._unowned_context = contextvars.Context()

    def attach(self, node_name, service, process=None):
        """Serve `service` under `node_name`, in place of any earlier one."""
        self._nodes[node_name] = (service, process or self.loop.create_process(node_name))

    def create_transport(self, source_name):
        return SimulatedTransport(self, source_name)

    def block(self, source_names, target_names):
        """Drop what `source_names` send to `target_names`, but not the reverse."""
        self.blocked_links.update(itertools.product(source_names, target_names))

    def partition(self, *sides):
        """Drop all messages between different sides. Names on no side reach everyone."""
        for source_names, target_names in itertools.permutations(sides, 2):
            self.block(source_names, target_names)

    def heal(self):
        self.blocked_links.clear()

    def transmit(self, source, target, receive, future, *arguments):
        """Call `receive` when a message of the call `future` arrives: never, once or twice."""
        self.message_count += 1
        if (source, target) in self.blocked_links or self.random.random() < self.loss_rate:
            if self.reset_delay_ms:
                error = UnavailableError(f"the connection from {source} to {target} was reset")
                self._schedule_arrival(self.reset_delay_ms, _resolve_call, future, error)
            return
        for _ in range(1 + (self.random.random() < self.duplication_rate)):
            is_slow = self.long_delay_rate and self.random.random() < self.long_delay_rate
            delay_range_ms = self.long_delay_ms if is_slow else self.delay_ms
            self._schedule_arrival(delay_range_ms, receive, future, *arguments)

    def _schedule_arrival(self, delay_range_ms, receive, *arguments):
        # A message in flight outlives the process that sent it.
        delay_seconds = self.random.uniform(*delay_range_ms) / 1000
        self.loop.call_later(delay_seconds, receive, *arguments, context=self._unowned_context)

    def receive_request(self, future, source, target, endpoint, data):
        service, process = self._nodes.get(target, (None, None))
        if self.gateways.get(target) and endpoint.route and source not in self._nodes:
            # A few connections stay with the replica.
            service, process = self.random.choice(
                [*self.gateways[target].values()] * 4 + [(service, process)]
            )
            if not future.done():
                (calls := self._gateway_calls[process])[future] = source, target
                future.add_done_callback(
                    lambda _: calls.pop(future, None), context=self._unowned_context
                )
        if process and process.is_alive:
            handler = self._serve_request(service, source, target, endpoint, data, future)
            task = process.start(handler)
            if self.cancels_handlers:
                future.add_done_callback(
                    lambda _: task.done() or self._schedule_arrival(self.delay_ms, task.cancel),
                    context=self._unowned_context,
                )
        else:
            # To model a machine that is off and answers nothing, block its links too.
            error = UnavailableError(f"{target} refused the connection")
            self.transmit(target, source, _resolve_call, future, error)

    def reset_connections(self, gateway_process):
        """Fail the calls that a gateway held when it ended, as its machine's kernel does."""
        for future, (source, target) in self._gateway_calls.pop(gateway_process, {}).items():
            error = UnavailableError(f"{target} reset the connection")
            self.transmit(target, source, _resolve_call, future, error)

    def edit_message(self, source, target, endpoint, message_type, data):
        for edit_message in self.message_editors:
            data = edit_message(source, target, endpoint, message_type, data)
        return data

    async def _serve_request(self, service, source, target, endpoint, data, future):
        data = self.edit_message(source, target, endpoint, endpoint.request_type, data)
        try:
            request = decode(data, endpoint.request_type)
        except DecodingError as error:
            error_type = UnavailableError if source in self._nodes else InvalidRequestError
            self.transmit(target, source, _resolve_call, future, error_type(str(error)))
            return
        try:
            authorize_caller(endpoint, source)
            reply = await service.dispatch(endpoint, request)
            outcome = _encode_message(reply)
        except RequestError as error:
            reply = outcome = build_error(error.build_reply(service.get_position()))
        if self.observe_call:
            self.observe_call(source, target, endpoint, request, reply)
        self.transmit(target, source, _resolve_call, future, outcome)


def _encode_message(message):
    return b"".join(encode_buffers(message))


def _resolve_call(future, outcome):
    if not future.done():
        future.set_result(outcome)


class SimulatedTransport:
    """The `protocol.rpc.Transport` of the node or client `source_name`."""

    def __init__(self, network, source_name):
        self._network = network
        self._source_name = source_name

    async def call(self, node_name, endpoint, request, *, timeout_ms):
        network, link = self._network, (self._source_name, node_name)
        future = network.loop.create_future()
        network.transmit(
            *link, network.receive_request, future, *link, endpoint, _encode_message(request)
        )
        timer = network.loop.call_later(timeout_ms / 1000, _resolve_call, future, None)
        try:
            outcome = await future
        finally:
            timer.cancel()
        if outcome is None:
            raise UnavailableError(f"{node_name} did not answer {endpoint.name} in {timeout_ms} ms")
        if isinstance(outcome, RequestError):
            raise outcome
        outcome = network.edit_message(*reversed(link), endpoint, endpoint.reply_type, outcome)
        try:
            return decode(outcome, endpoint.reply_type)
        except DecodingError as error:
            raise UnavailableError(f"{node_name} sent a malformed reply: {error}") from error


class UrlTransport:
    """Reaches the nodes of other runs, each on its own network."""

    def __init__(self, nodes_by_url, source_name):
        self._nodes_by_url = nodes_by_url
        self._source_name = f"related-{source_name}"

    async def call(self, url, endpoint, request, *, timeout_ms):
        if url not in self._nodes_by_url:
            raise UnavailableError(f"{url} refused the connection")
        network, node_name = self._nodes_by_url[url]
        transport = network.create_transport(self._source_name)
        return await transport.call(node_name, endpoint, request, timeout_ms=timeout_ms)
