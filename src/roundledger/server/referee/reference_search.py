"""Finds the final fakes that make correct installations fail their check of references.

No volunteer can start while every reference is a fake, so no auditor would challenge one.
"""

import logging
from contextlib import suppress

from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.client.execution.reference import ReferenceMismatchError, verify_against_references
from roundledger.protocol.audits import SlotResult, get_claimed_result
from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import Digest
from roundledger.server.follower import LedgerFollower
from roundledger.server.node import NodeContext
from roundledger.server.referee.cases import Case
from roundledger.server.referee.evaluator import Evaluator
from roundledger.server.referee.suspect_cases import SuspectCases
from roundledger.training.execution import Execution

logger = logging.getLogger(__name__)


class ReferenceSearch:
    def __init__(
        self,
        context: NodeContext,
        follower: LedgerFollower,
        evaluator: Evaluator,
        suspect_cases: SuspectCases,
    ) -> None:
        self._run = context.run
        self._follower = follower
        self._evaluator = evaluator
        self._suspect_cases = suspect_cases
        replica_names = context.nodes.voter_names
        self._reader = Reader(Session(context.transport, replica_names, context.random))

    async def settle_false_references(self) -> None:
        """Repeat a volunteer's check, and have each mismatch judged, until it finds no new one."""
        judged_cases: set[Case] = set()
        while cases := [i for i in await self._find_mismatches() if i not in judged_cases]:
            logger.warning("%d audited final contributions are not reproduced", len(cases))
            for case in cases:
                await self._suspect_cases.add_case(case)
            await self._suspect_cases.wait_for_removal(cases)
            judged_cases.update(cases)

    async def _find_mismatches(self) -> list[Case]:
        run, state = self._run, self._follower.state
        results: dict[Slot, tuple[tuple[Digest, ...], SlotResult]] = {}

        async def execute_slot(
            slot: Slot, stripe_weights: tuple[Digest, ...], named_digest: Digest | None
        ) -> Execution:
            execution = await self._evaluator.execute_slot(slot, stripe_weights, named_digest)
            results[slot] = stripe_weights, execution.compute_result(run.run_id, slot)
            return execution

        self._reader.session.observe_position(state.position)
        program = self._evaluator.resources.program
        with suppress(ReferenceMismatchError):
            await verify_against_references(
                run, program, self._reader, state.final_round, execute_slot
            )
        return [
            Case(header, stripe_weights)
            for slot, (stripe_weights, result) in results.items()
            for header in (await self._reader.fetch_round(slot.round_number)).headers
            if header.body.slot == slot and get_claimed_result(header.body) != result
        ]
