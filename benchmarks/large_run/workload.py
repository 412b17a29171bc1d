"""Creates the run directory that every machine of the benchmark starts from."""

import argparse
import math
from pathlib import Path
from random import Random

from msgspec import Struct
from msgspec.structs import asdict, replace

from roundledger.client.duties.context import ParticipantSettings
from roundledger.harness.behaviors import AnyBehavior, CorruptOperation, Equivocate, Straggle
from roundledger.harness.loadtest.plan import DUE_ROUND_FRACTION
from roundledger.harness.scripted import ParticipantSpec
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.placement import MAX_PARAMETERS_PER_PROCESS, MAX_STRIPE_PARAMETERS
from roundledger.owner.setup.settings import (
    AuditSettings,
    ClusterSettings,
    CodecSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.protocol.manifest import Rederivation
from roundledger.protocol.recipe import LARGE_MODEL_CODEC
from roundledger.protocol.rpc import NodeRole
from roundledger.server.aggregator.settings import ArchiveSettings, MirrorSettings
from roundledger.storage.local_files import read_record_file, write_record_file
from roundledger.storage.settings_files import read_settings
from roundledger.training.codecs import create_codec

COPY_COUNT = 3
HOSTS_PER_AUDITOR = 40
MIN_AUDITOR_COUNT = 2
WINDOW_ROUNDS = 2
SAMPLE_RATE = 0.05
UNPACED_WINDOW_SECONDS = 1
BEACON_LENGTH = 2**16
CHEATER_INDEX = 0
# The fastest host computes in this share of the slowest one's time.
MIN_COMPUTE_FRACTION = 5 / 6
# The share of a round that each class of a mixed fleet computes for, and its log-normal spread.
MIXED_COMPUTE_FRACTIONS = (0.1875, 0.26, 0.3575, 0.4925, 0.68)
MIXED_COMPUTE_SPREAD = 0.1
# Its class finishes near the middle of a round.
EQUIVOCATOR_INDEX = 2
BYTES_PER_MEGABIT = 125_000
_WORKLOAD_FILE = "workload.bin"


class Workload(Struct, frozen=True):
    final_round: int
    hosts: tuple[ParticipantSpec, ...]
    auditors: tuple[ParticipantSpec, ...]
    # Hosts that start without weights when round 2 opens.
    late_joiners: tuple[ParticipantSpec, ...]
    # Auditors wait for the commit of `final_round`, so that a conviction abandons every round.
    has_cheater: bool
    has_equivocator: bool
    is_mixed: bool
    # Those that could not finish within 85% of a round even if the servers took no time.
    slow_hosts: frozenset[int]

    def list_cheaters(self) -> list[int]:
        return [CHEATER_INDEX] * self.has_cheater + [EQUIVOCATOR_INDEX] * self.has_equivocator


def get_mixed_compute_fraction(host_index: int) -> float:
    fraction = MIXED_COMPUTE_FRACTIONS[host_index % len(MIXED_COMPUTE_FRACTIONS)]
    return fraction * Random(host_index).lognormvariate(0, MIXED_COMPUTE_SPREAD)


def read_workload(path: Path) -> Workload:
    return read_record_file(path / _WORKLOAD_FILE, "workload", Workload, is_secret=True)


def create_large_run(path: Path, options: argparse.Namespace) -> Owner:
    """Stripes and processes have the sizes that `init` gives a Llama, evenly over the servers."""
    server_count = len(options.servers) or COPY_COUNT
    process_count = math.ceil(
        COPY_COUNT * options.parameters / (server_count * MAX_PARAMETERS_PER_PROCESS)
    )
    aggregator_count = server_count * process_count
    group_count = aggregator_count // math.gcd(aggregator_count, COPY_COUNT)
    stripes_per_group = math.ceil(options.parameters / (group_count * MAX_STRIPE_PARAMETERS))
    codec = CodecSettings(**asdict(LARGE_MODEL_CODEC))
    settings = RunSettings(
        name="real size (synthetic payloads)",
        training=TrainingSettings(
            "synthetic",
            stripe_count=options.stripes or stripes_per_group * group_count,
            program_settings={"parameter_count": options.parameters},
            update_codec=codec,
            delta_codec=codec,
        ),
        rounds=_build_round_settings(options),
        # Coverage keeps up with the window, because every non-final round stays on the disks.
        audits=AuditSettings(audit_rate=1)
        if options.mixed_fleet
        else AuditSettings(
            audit_rate=SAMPLE_RATE, coverage_rounds=WINDOW_ROUNDS, best_effort=False
        ),
        cluster=ClusterSettings(
            machines=tuple(options.servers),
            referee_machines=(options.referee,) if options.referee else (),
            replica_count=5 if len(options.servers) >= 5 else 3,
            aggregator_count=aggregator_count,
            copy_count=COPY_COUNT,
            tls_on_loopback=True,
            beacon_length=BEACON_LENGTH,
        ),
    )
    owner = create_run(path, settings)
    _assign_buckets(owner, options)
    return owner


def _build_round_settings(options: argparse.Namespace) -> RoundSettings:
    if options.round_seconds:
        return RoundSettings(
            round_seconds=options.round_seconds,
            window_seconds=None if options.mixed_fleet else WINDOW_ROUNDS * options.round_seconds,
            rederivation=Rederivation.SELECTIVE,
            last_round=options.rounds if options.cheater else None,
            start_host_count=options.hosts,
        )
    return RoundSettings(
        window_seconds=UNPACED_WINDOW_SECONDS,
        last_round=options.rounds,
        start_host_count=options.hosts,
        seal_when_complete=True,
    )


def _assign_buckets(owner: Owner, options: argparse.Namespace) -> None:
    """The groups are disjoint, so each can have an archive server of its own."""
    archives = [read_settings(file, ArchiveSettings) for file in options.archives]
    mirror = options.mirror and read_settings(options.mirror, MirrorSettings)
    for index in range(owner.run.manifest.aggregator_count):
        directory = owner.directory.get_node_directory(NodeRole.AGGREGATOR.format_name(index))
        config = directory.read_config()
        aggregator = replace(config.settings.aggregator, mirror=mirror)
        aggregator = aggregator.sign_mirror(owner.run.run_id, owner.key)
        if archives:
            aggregator = replace(
                aggregator,
                archive=archives[index // COPY_COUNT % len(archives)],
                is_archive_replicated=True,
                retention_rounds=options.retention_rounds,
                archive_sums=bool(options.retention_rounds),
            )
        directory.write_config(
            replace(config, settings=replace(config.settings, aggregator=aggregator))
        )


def write_workload(owner: Owner, options: argparse.Namespace) -> None:
    hosts = []
    for index, invitation in enumerate(
        owner.create_invitations(
            options.hosts + options.late_joiner, is_auditor=options.mixed_fleet
        )
    ):
        share = MIN_COMPUTE_FRACTION + (1 - MIN_COMPUTE_FRACTION) * index / options.hosts
        behaviors: list[AnyBehavior] = [Straggle(round(1000 * share * options.compute_seconds))]
        if options.mixed_fleet:
            behaviors.clear()
        if options.equivocation_round and index == EQUIVOCATOR_INDEX:
            behaviors.append(Equivocate(first_round=options.equivocation_round))
        if options.cheater and index == CHEATER_INDEX:
            behaviors.insert(0, CorruptOperation(step_index=1))
        hosts.append(
            ParticipantSpec(
                invitation,
                tuple(behaviors),
                upload_bytes_per_second=options.upload_mbit * BYTES_PER_MEGABIT or None,
                download_bytes_per_second=options.download_mbit * BYTES_PER_MEGABIT or None,
            )
        )
    auditor_count = max(MIN_AUDITOR_COUNT, options.hosts // HOSTS_PER_AUDITOR)
    auditors = (
        ()
        if options.mixed_fleet
        else tuple(
            ParticipantSpec(invitation, settings=ParticipantSettings(accepts_substitution=False))
            for invitation in owner.create_invitations(
                auditor_count, is_host=False, is_auditor=True
            )
        )
    )
    workload = Workload(
        final_round=options.rounds,
        hosts=tuple(hosts[: options.hosts]),
        auditors=auditors,
        late_joiners=tuple(hosts[options.hosts :]),
        has_cheater=options.cheater,
        has_equivocator=bool(options.equivocation_round),
        is_mixed=options.mixed_fleet,
        slow_hosts=_list_slow_hosts(options) if options.mixed_fleet else frozenset(),
    )
    write_record_file(owner.directory.path / _WORKLOAD_FILE, "workload", workload, is_secret=True)


def _list_slow_hosts(options: argparse.Namespace) -> frozenset[int]:
    megabits = (
        create_codec(LARGE_MODEL_CODEC).get_encoded_bytes(options.parameters) / BYTES_PER_MEGABIT
    )
    rates = filter(None, (options.upload_mbit, options.download_mbit))
    max_fraction = (
        DUE_ROUND_FRACTION - sum(megabits / rate for rate in rates) / options.round_seconds
    )
    return frozenset(
        i for i in range(options.hosts) if get_mixed_compute_fraction(i) > max_fraction
    )
