"""P1: whatever was acknowledged is on the disks of a majority, and stays there.

It searches the synced bytes of each disk for the acknowledged bytes, so it trusts neither a node's
report nor a file format.
"""

from collections import defaultdict
from functools import partial
from typing import NamedTuple

from roundledger.harness.checker.groups import build_initial_groups
from tests.simulation.checkers import require_condition


class Obligation(NamedTuple):
    description: str
    data: bytes
    group_names: list
    round_number: int = 0


class StripeSources(list):
    """The names whose copies of a stripe count: its members, and those that await their release."""

    def __init__(self, terms):
        super().__init__(sorted(terms.sources))
        self.terms = terms
        # The obligations that existed when the present move added its member.
        self.inherited_keys = []
        # The last round that had opened at that time. For later ones, only members count.
        self.last_inherited_round = 0


def _count_members(group_names):
    return len(group_names.terms.members if isinstance(group_names, StripeSources) else group_names)


class DurabilityChecker:
    def __init__(self, cluster, guard_check):
        self._cluster = cluster
        manifest = cluster.run.manifest
        # By stripe index. Each changes in place.
        self.stripe_groups = list(map(StripeSources, build_initial_groups(manifest.stripe_groups)))
        # Each set of voters of which only a minority may lose data. There are two during a change.
        self.replica_groups = [manifest.list_replica_names()]
        self._guard_check = guard_check
        # By any key under which `release_obligation` can end one.
        self._obligations = {}
        # By node name: the contents that faults destroyed, and those that the node removed.
        self._lost_contents = defaultdict(list)
        self._removed_contents = defaultdict(list)
        # By node name: the bytes around each flipped bit.
        self._damage_markers = defaultdict(list)
        # The nodes that lost data and had not recovered when that was last examined.
        self._degraded_names = set()
        # The nodes whose copy or acknowledgement may be the one wrong value of P8.
        self.unreliable_names = set()
        for name in cluster.disks:
            self.watch_disk(name)

    def watch_disk(self, name):
        check_removal = partial(self._guard_check, self._check_removal, name)
        self._cluster.disks[name].after_removal = check_removal

    def follow_groups(self, groups, last_opened_round):
        """Call this after each entry. A source may be released only for a complete replacement."""
        for sources, terms in zip(self.stripe_groups, groups, strict=True):
            previous, sources.terms = sources.terms, terms
            if terms is previous:
                continue
            sources[:] = sorted(terms.sources)
            own = {key: i for key, i in self._obligations.items() if i.group_names is sources}
            if terms.members != previous.members:
                sources.inherited_keys, sources.last_inherited_round = list(own), last_opened_round
            if previous.sources - terms.sources:
                for key in filter(own.__contains__, sources.inherited_keys):
                    target_obligation = own[key]._replace(group_names=[previous.target])
                    self._require_majority(target_obligation, self._has_kept)
                for obligation in own.values():
                    self._require_majority(obligation, self._has_kept)

    def add_obligation(self, key, description, data, group_names, round_number=0):
        self._obligations[key] = obligation = Obligation(
            description, data, group_names, round_number
        )
        self._require_majority(obligation, self._has_kept)

    def release_obligation(self, key):
        del self._obligations[key]

    def check_stored(self, description, data, group_names):
        """Check bytes that the nodes may delete again later."""
        self._require_majority(Obligation(description, data, group_names), self.has_stored)

    def has_stored(self, name, data):
        removed_contents = self._removed_contents[name]
        return self._has_kept(name, data) or any(data in content for content in removed_contents)

    def has_lost_data(self, name):
        return bool(self._lost_contents[name])

    def can_lose_data(self, *names):
        """Return whether the fault model allows the disks of `names` to lose data now."""
        self._degraded_names = set(filter(self.find_missing_data, self._degraded_names))
        degraded_names = self._degraded_names.union(names, self.unreliable_names)
        groups = [(group, len(group)) for group in self.replica_groups] + [
            ({*terms.holders, *terms.planned}, len(terms.members))
            for terms in (sources.terms for sources in self.stripe_groups)
        ]
        return all(2 * len(degraded_names & set(group)) < size for group, size in groups)

    def record_data_loss(self, name):
        """Call this before a fault destroys data. The copies still count as having been made."""
        self._lost_contents[name] += self._cluster.disks[name].copy_image().values()
        self._degraded_names.add(name)

    def record_damage(self, name, damaged_bytes):
        self._damage_markers[name].append(damaged_bytes)

    def find_missing_data(self, name, *, ignores_damage=False):
        """Return why `name` has not recovered, or None. Damage may be in bytes nobody needs."""
        disk = self._cluster.disks[name]
        if not self._cluster.is_ready(name):
            return f"{name} is not ready"
        if not ignores_damage and any(map(disk.is_durable, self._damage_markers[name])):
            return f"{name} has a flipped bit"
        for description, data, group_names, _ in reversed(self._obligations.values()):
            if name in group_names and not (disk.is_durable(data) or self._is_archived(data)):
                return f"{name} lacks {description}"
        return None

    def _has_kept(self, name, data):
        is_durable = self._cluster.disks[name].is_durable(data)
        return is_durable or any(data in content for content in self._lost_contents[name])

    def _is_archived(self, data):
        archive = self._cluster.archive
        return archive is not None and archive.is_durable(data)

    def _require_majority(self, obligation, has_copy):
        description, data, group_names, round_number = obligation
        if (
            isinstance(group_names, StripeSources)
            and round_number > group_names.last_inherited_round
        ):
            group_names = group_names.terms.members
        holders = [name for name in group_names if has_copy(name, data)]
        has_wrong_copy = bool(self.unreliable_names.intersection(group_names).difference(holders))
        is_safe = 2 * (len(holders) + has_wrong_copy) > _count_members(group_names)
        is_safe = is_safe or self._is_archived(data)
        require_condition(is_safe, "P1", "%s is durable only on %s", description, holders)

    def _check_removal(self, name, removed_content):
        if name in self._degraded_names and self._damage_markers[name]:
            # Recovery cannot find the records that follow a damaged header.
            self._lost_contents[name].append(removed_content)
            return
        self._removed_contents[name].append(removed_content)
        for obligation in self._obligations.values():
            if name in obligation.group_names and obligation.data in removed_content:
                self._require_majority(obligation, self._has_kept)
