"""Ends the obligation to keep a round's updates once `retention_rounds` allows their deletion."""

from roundledger.protocol.api.stripes import UpdatesRead


class RetentionModel:
    def __init__(self, retention_rounds, timeline, durability):
        self._retention_rounds = retention_rounds
        self._timeline = timeline
        self._durability = durability
        self.deletable_rounds = set()

    def observe_entry(self):
        if self._retention_rounds is None:
            return
        timeline = self._timeline
        held_rounds = {advisory.slot.round_number for advisory in timeline.advisories}
        for attempt in timeline.list_final_attempts()[: -self._retention_rounds]:
            number, slots = attempt.round_number, attempt.slots.values()
            is_reexecuted = all(item.passes or item.is_cleared for item in slots)
            if is_reexecuted and not (number in self.deletable_rounds or number in held_rounds):
                self.deletable_rounds.add(number)
                for item in slots:
                    for stripe_index in range(timeline.run.manifest.recipe.stripe_count):
                        self._durability.release_obligation((item.header, stripe_index))

    def may_lack_object(self, request):
        return isinstance(request, UpdatesRead) and request.round_number in self.deletable_rounds
