"""The aggregators of each stripe, as docs/reference/storage.md defines the moves of its copies."""

from dataclasses import dataclass, replace

from roundledger.harness.checker.violations import Check, ViolationError, require_equal
from roundledger.protocol.api.reads import RunReply, Status
from roundledger.protocol.api.stripes import StripeUpload
from roundledger.protocol.groups import GroupIndexes, format_aggregator_names


@dataclass(frozen=True)
class GroupTerms:
    members: tuple[str, ...]
    planned: tuple[str, ...]
    # The member that the move replaces, or the one that it has added.
    changing: str | None = None
    learner: str | None = None
    leaving: frozenset[str] = frozenset()
    required_round: int = 0

    @property
    def target(self) -> str | None:
        return self.learner or self.changing

    @property
    def sources(self) -> set[str]:
        return {*self.members, *self.leaving}

    @property
    def holders(self) -> set[str]:
        return self.sources | ({self.learner} if self.learner else set())


Groups = tuple[GroupTerms, ...]


def build_initial_groups(stripe_groups: GroupIndexes) -> Groups:
    names = (tuple(format_aggregator_names(indexes)) for indexes in stripe_groups)
    return tuple(GroupTerms(item, item) for item in names)


def _continue_move(group: GroupTerms, last_opened_round: int, final_round: int) -> GroupTerms:
    surplus = [name for name in group.members if name not in group.planned]
    newcomers = [name for name in group.planned if name not in group.members]
    changing, learner = group.changing, None
    if not (group.leaving or changing in surplus):
        changing = next(iter(surplus), None)
    if changing in surplus:
        learner = group.learner if group.learner in newcomers else newcomers[0]
    if (changing, learner) == (group.changing, group.learner):
        return group
    required_round = final_round if learner else last_opened_round
    return replace(group, changing=changing, learner=learner, required_round=required_round)


def place_stripes(
    groups: Groups, plan: GroupIndexes, node_names: set[str], *round_numbers: int
) -> Groups | None:
    """`round_numbers` are the last opened and the final round. Return None for a void order."""
    planned = [tuple(format_aggregator_names(indexes)) for indexes in plan]
    sizes = [len(group.members) for group in groups]
    if not sizes == [*map(len, planned)] == [len(node_names & {*names}) for names in planned]:
        return None
    return tuple(
        _continue_move(replace(group, planned=names), *round_numbers)
        for group, names in zip(groups, planned, strict=True)
    )


def advance_move(
    groups: Groups, stripe_index: int, last_opened_round: int, final_round: int
) -> Groups | None:
    """Return None if the stripe has no move that may advance."""
    group = groups[stripe_index]
    if group.changing is None or final_round < group.required_round:
        return None
    if learner := group.learner:
        members = tuple(learner if name == group.changing else name for name in group.members)
        leaving = group.leaving - {learner} | {group.changing}
        group = GroupTerms(members, group.planned, learner, None, leaving, last_opened_round)
    else:
        group = GroupTerms(group.members, group.planned)
    group = _continue_move(group, last_opened_round, final_round)
    return *groups[:stripe_index], group, *groups[stripe_index + 1 :]


def check_published_groups(groups: Groups, reply: object) -> None:
    if isinstance(reply, RunReply) and reply.stripe_groups:
        published = [tuple(format_aggregator_names(item)) for item in reply.stripe_groups]
        require_equal(Check.OWNER_ORDER, "stripe_groups", published, [i.members for i in groups])
    elif isinstance(reply, Status):
        moves = [(i.stripe_index, i.target_name, i.phase == "copying") for i in reply.stripe_moves]
        expected = [(i, g.target, bool(g.learner)) for i, g in enumerate(groups) if g.target]
        require_equal(Check.OWNER_ORDER, "stripe_moves", moves, expected)


def check_wrong_node(groups: Groups, node_name: str, request: object) -> None:
    """Only a member must take uploads, and every holder must serve reads."""
    if isinstance(request, StripeUpload):
        is_responsible = node_name in groups[request.proof.leaf_index].members
    elif (stripe_index := getattr(request, "stripe_index", None)) is not None:
        is_responsible = node_name in groups[stripe_index].holders
    else:
        is_responsible = True
    if is_responsible:
        raise ViolationError(Check.ERROR_MEANING, "wrong_node from a node that has the stripe")
