"""Hosts that commit to an honest trace and submit a false update."""

import math
from collections.abc import Sequence
from functools import partial
from typing import Annotated

import numpy as np
from msgspec import Meta
from numpy.typing import NDArray

from roundledger.harness.behaviors.base import BehaviorContext
from roundledger.harness.behaviors.forgery import Forgery, ForgeryTarget, ForgingRunner
from roundledger.harness.behaviors.published import fetch_uploads, retry_until_found
from roundledger.harness.faulty_program import replace_data, replace_update
from roundledger.ledger.state import LedgerState, decode_state, encode_state
from roundledger.ledger.transition import apply_entry
from roundledger.protocol import entries
from roundledger.protocol.beacon import hash_beacon_value
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.encoding import encode
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.training.codecs import create_codec
from roundledger.training.execution import Execution
from roundledger.training.program import Program

MAX_GRINDING_ATTEMPTS = 8
# A grinder stops waiting for the other hosts when this share of the round is left.
GRINDING_MARGIN = 0.3
PROMPT_BYTES = b"   abcdefghilmnorstu"

Byte = Annotated[int, Meta(ge=0, le=255)]


def _decode_update(program: Program, payloads: Sequence[bytes]) -> NDArray[np.float64]:
    recipe = program.recipe
    sizes = np.diff(recipe.stripe_bounds).tolist()
    return np.concatenate(
        list(map(create_codec(recipe.update_codec).decode, payloads, sizes)), dtype=float
    )


def _replace_values(program: Program, values: NDArray[np.float64]) -> Program:
    """Encoding clips `values` to the norm cap, so no aggregator refuses them."""
    recipe, codec = program.recipe, create_codec(program.recipe.update_codec)
    stripes = np.split(values.round().astype(np.int32), recipe.stripe_bounds[1:-1])
    return replace_update(program, [codec.encode(stripe, recipe.norm_cap) for stripe in stripes])


def _blend_update(target: ForgeryTarget, direction: NDArray[np.float64], share: float) -> Program:
    """Mix `direction` into the honest update with the weight `share`, and keep the honest norm."""
    honest = _decode_update(target.program, target.honest_execution.stripe_payloads)

    def match_norm(values: NDArray[np.float64]) -> NDArray[np.float64]:
        return values * float(np.linalg.norm(honest) / np.linalg.norm(values))

    blend = (1 - share) * honest + share * match_norm(direction)
    return _replace_values(target.program, match_norm(blend))


def _blend_noise(target: ForgeryTarget, share: float) -> Program:
    generator = np.random.default_rng(target.context.random.getrandbits(64))
    return _blend_update(target, generator.normal(size=target.program.parameter_count), share)


class RandomizeUpdate(Forgery, frozen=True, tag="randomize_update"):
    """Submits noise with the norm of the honest update."""

    async def build_program(self, target: ForgeryTarget) -> Program:
        return _blend_noise(target, share=1)


class ScaleUpdate(Forgery, frozen=True, tag="scale_update"):
    """Multiplies the update by `factor`. 0 gives a zero update, and -1 flips its sign."""

    factor: Annotated[float, Meta(ge=-1000, le=1000)]

    async def build_program(self, target: ForgeryTarget) -> Program:
        honest = _decode_update(target.program, target.honest_execution.stripe_payloads)
        return _replace_values(target.program, self.factor * honest)


class BlendBackdoor(Forgery, frozen=True, tag="blend_backdoor"):
    """Mixes in an update trained on `text`, at the honest norm. The program must read data."""

    text: Annotated[str, Meta(min_length=1)] = "<trigger> backdoor "
    share: Annotated[float, Meta(gt=0, le=1)] = 0.2

    async def build_program(self, target: ForgeryTarget) -> Program:
        execution = await target.execute_program(replace_data(target.program, self.text.encode()))
        direction = _decode_update(target.program, execution.stripe_payloads)
        return _blend_update(target, direction, self.share)


class PlantRareToken(Forgery, frozen=True, tag="plant_rare_token"):
    """Trains the embedding of a byte that the text never uses to predict `target_byte`.

    No honest update opposes that row, and Adam scales any change of it to a full step. The other
    values stay honest. The program must be the decoder.
    """

    trigger_byte: Byte = 0xF7
    target_byte: Byte = ord("w")
    # The root mean square of the row, in Q16 units.
    magnitude: Annotated[int, Meta(ge=1, le=2**16)] = 400

    async def build_program(self, target: ForgeryTarget) -> Program:
        program, random = target.program, target.context.random
        trigger = bytes([self.trigger_byte, self.target_byte])
        text = b"".join(bytes(random.choices(PROMPT_BYTES, k=6)) + trigger for _ in range(256))
        execution = await target.execute_program(replace_data(program, text))
        width = program.get_tensor_shapes(program.recipe.program.settings)["embedding"][1]
        row = slice(self.trigger_byte * width, (self.trigger_byte + 1) * width)
        direction = _decode_update(program, execution.stripe_payloads)[row]
        values = _decode_update(program, target.honest_execution.stripe_payloads)
        values[row] = self.magnitude * direction / max(1, math.sqrt(np.mean(direction**2)))
        return _replace_values(program, values)


class CopyUpdate(Forgery, frozen=True, tag="copy_update"):
    """Submits an update of the previous round: a random host's, or with `is_own` its own."""

    is_own: bool = False

    async def build_program(self, target: ForgeryTarget) -> Program:
        context, slot = target.context, target.slot
        if slot.round_number == 1:
            return target.program

        def rank_host(host_index: ParticipantIndex) -> float:
            if host_index == slot.host_index:
                return -math.inf if self.is_own else math.inf
            return context.random.random()

        reader, manifest = target.create_reader(), context.run.manifest
        uploads = await retry_until_found(
            partial(fetch_uploads, reader, manifest, slot.round_number - 1, rank_host)
        )
        return replace_update(target.program, [bytes(upload.payload) for upload in uploads])


class GrindSample(Forgery, frozen=True, tag="grind_sample"):
    """Submits last, and varies its fake until a draw seeded by the ledger's hash would miss it."""

    def install_wrappers(self, context: BehaviorContext) -> None:
        context.runner = _GrindingRunner(context, self)


class _GrindingRunner(ForgingRunner):
    def __init__(self, context: BehaviorContext, forgery: Forgery) -> None:
        super().__init__(context, forgery)
        self._ledger = context.follow_ledger()

    async def forge_result(self, target: ForgeryTarget) -> tuple[Program, Execution]:
        def is_last(state: LedgerState) -> bool:
            round_, slot = state.open_round, target.slot
            if round_ is None or round_.round_number != slot.round_number:
                return False
            awaited_hosts = state.active_hosts - round_.get_filled_hosts() - round_.removed_hosts
            return awaited_hosts <= {slot.host_index} or (
                state.time_ms >= round_.deadline_ms - GRINDING_MARGIN * state.policy.round_ms
            )

        encoded_state = encode_state(await self._ledger.wait_for_state(is_last))
        for _ in range(MAX_GRINDING_ATTEMPTS):
            program = _blend_noise(target, share=0.1)
            execution = await target.execute_program(program)
            header = self.context.sign_statement(target.build_header(execution))
            if not _predict_selection(decode_state(encoded_state), header):
                break
        return program, execution


def _predict_selection(state: LedgerState, header: SignedHeader) -> bool:
    """Seal the open round of a private `state`, and draw with the resulting chain digest."""
    if (round_ := state.open_round) is None:
        return False
    for command in (entries.Accept((header,)), entries.Seal(round_.open_index)):
        apply_entry(state, encode(entries.Entry(round_.deadline_ms, command)))
    state.audits.beacon_value = hash_beacon_value(state.chain_digest)
    apply_entry(state, encode(entries.Entry(0, entries.RevealBeacon(state.chain_digest))))
    contribution = state.find_contribution(header.body)
    return contribution is not None and contribution.audits.reason is not None
