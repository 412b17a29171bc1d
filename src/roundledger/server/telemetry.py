"""What a node tells its operator: JSON logs and Prometheus metrics."""

import json
import logging
import os
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from datetime import UTC, datetime
from queue import SimpleQueue

from prometheus_client import (
    CONTENT_TYPE_LATEST,
    CollectorRegistry,
    Info,
    ProcessCollector,
    generate_latest,
)
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from roundledger.network.http_pages import Page
from roundledger.network.http_stream import format_headers
from roundledger.server.problems import ProblemRegistry

METRIC_PREFIX = "roundledger_"
MAX_QUEUED_LOG_LINES = 10_000
LOG_FLUSH_TIMEOUT_SECONDS = 2
_STANDARD_ERROR_DESCRIPTOR = 2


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


class NonBlockingHandler(logging.Handler):
    """Writes on a thread, because a full pipe or a stalled disk would stop the event loop."""

    def __init__(self, descriptor: int) -> None:
        super().__init__()
        self.dropped_count = 0
        self._descriptor = descriptor
        # An event marks a flush.
        self._lines: SimpleQueue[bytes | threading.Event] = SimpleQueue()
        threading.Thread(target=self._write_lines, daemon=True).start()

    def emit(self, record: logging.LogRecord) -> None:
        if self._lines.qsize() < MAX_QUEUED_LOG_LINES:
            self._lines.put(f"{self.format(record)}\n".encode())
        else:
            self.dropped_count += 1

    def flush(self) -> None:
        self._lines.put(is_written := threading.Event())
        is_written.wait(LOG_FLUSH_TIMEOUT_SECONDS)

    def _write_lines(self) -> None:
        while True:
            if isinstance(line := self._lines.get(), threading.Event):
                line.set()
                continue
            try:
                while line:
                    line = line[os.write(self._descriptor, line) :]
            except OSError:
                self.dropped_count += 1


def configure_logging(node_name: str) -> None:
    handler = NonBlockingHandler(_STANDARD_ERROR_DESCRIPTOR)
    handler.setFormatter(JsonFormatter(node_name))
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)
    logging.getLogger("roundledger").setLevel(logging.INFO)
    logging.captureWarnings(True)


def collect_log_metrics() -> dict[str, float]:
    handlers = [item for item in logging.root.handlers if isinstance(item, NonBlockingHandler)]
    return {"dropped_log_lines_total": sum(handler.dropped_count for handler in handlers)}


class MetricsPage(Collector):
    """Reads its sources only when scraped, so that node logic keeps plain counters."""

    def __init__(
        self,
        problems: ProblemRegistry,
        *sources: Callable[[], dict[str, float]],
        run_id: bytes | None = None,
    ) -> None:
        self._problems = problems
        self._sources = sources
        self._registry = CollectorRegistry()
        self._registry.register(self)
        ProcessCollector(registry=self._registry)
        if run_id:
            run_info = Info(f"{METRIC_PREFIX}run", "the node's run", registry=self._registry)
            run_info.info({"run_id": run_id.hex()})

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
