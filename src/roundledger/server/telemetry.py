"""What a node tells its operator: JSON logs, health probes and Prometheus metrics."""

import json
import logging
from collections import Counter
from collections.abc import Callable, Iterator
from datetime import UTC, datetime

from prometheus_client import (
    CONTENT_TYPE_LATEST,
    CollectorRegistry,
    ProcessCollector,
    generate_latest,
)
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from roundledger.network.http_pages import Page
from roundledger.network.http_stream import format_headers
from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.health import GET_HEALTH, GET_READINESS, Health
from roundledger.protocol.replies import UnavailableError
from roundledger.server.node import Node, NodeContext
from roundledger.server.problems import ProblemRegistry

METRIC_PREFIX = "roundledger_"


class JsonFormatter(logging.Formatter):
    """One ASCII line per record, so that text from a client cannot forge a line or an escape."""

    def __init__(self, node_name: str) -> None:
        super().__init__()
        self._node_name = node_name

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "node": self._node_name,
            "logger": record.name,
            "message": record.getMessage(),
        }
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return json.dumps(fields)


def configure_logging(node_name: str) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(node_name))
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)
    logging.getLogger("roundledger").setLevel(logging.INFO)
    logging.captureWarnings(True)


def bind_health_endpoints(node: Node, context: NodeContext, node_name: str) -> None:
    async def get_health(_request: Empty) -> Health:
        problems = context.problems.list_problems()
        is_ready = node.is_ready() and not any(item.is_disabling for item in problems)
        position = node.service.get_position()
        return Health(position, context.run.run_id, node_name, is_ready, problems)

    async def get_readiness(request: Empty) -> Health:
        if (health := await get_health(request)).is_ready:
            return health
        causes = "; ".join(item.message for item in health.problems if item.is_disabling)
        raise UnavailableError(causes or f"{node_name} has not caught up with the cluster")

    node.service.bind(GET_HEALTH, get_health)
    node.service.bind(GET_READINESS, get_readiness)


class MetricsPage(Collector):
    """Reads its sources only when scraped, so that node logic keeps plain counters."""

    def __init__(self, problems: ProblemRegistry, *sources: Callable[[], dict[str, float]]) -> None:
        self._problems = problems
        self._sources = sources
        self._registry = CollectorRegistry()
        self._registry.register(self)
        ProcessCollector(registry=self._registry)

    def collect(self) -> Iterator[Metric]:
        for source in self._sources:
            for name, value in source().items():
                base_name = name.removeprefix(METRIC_PREFIX)
                family = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
                yield family(METRIC_PREFIX + base_name, base_name.replace("_", " "), value)
        problems = GaugeMetricFamily(f"{METRIC_PREFIX}problems", "open problems", labels=["code"])
        for code, count in Counter(item.code for item in self._problems.list_problems()).items():
            problems.add_metric([code], count)
        yield problems

    def build_page(self) -> Page:
        headers = {"Content-Type": CONTENT_TYPE_LATEST, "Cache-Control": "no-store"}
        return Page(generate_latest(self._registry), format_headers(headers))
