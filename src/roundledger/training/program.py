"""The interface between roundledger and a model. See docs/reference/programs.md."""

import copy
import math
import sys
from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property, lru_cache, partial
from typing import Any, ClassVar, NamedTuple, Self, cast

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from roundledger.protocol.amendments import (
    LOCAL_STEPS,
    Training,
    compute_work_size,
    get_work_factor,
    list_added_specs,
    select_training,
)
from roundledger.protocol.digests import create_hasher
from roundledger.protocol.encoding import encode
from roundledger.protocol.errors import ConfigurationError, RoundledgerError
from roundledger.protocol.recipe import Recipe
from roundledger.training.codecs import create_codec
from roundledger.training.dataset import Dataset, list_chunk_indexes
from roundledger.training.graph import (
    Graph,
    Operation,
    OperationContext,
    Shape,
    Step,
    Value,
    ValueType,
    get_base_name,
    get_update_name,
)
from roundledger.training.memory import allocate_array
from roundledger.training.weights import Weights

Settings = Mapping[str, int]
# Audits and disputes still execute the rounds from before an amendment, at both levels.
MAX_AMENDED_PROGRAMS = 6


class ProgramError(RoundledgerError):
    """An operation declares that its inputs have no result, on every machine alike.

    The slot's result is then a zero update, which is audited and challenged like any other.
    """


@dataclass(frozen=True)
class Setting:
    """The default and the inclusive range of one entry of `ProgramSpec.settings`."""

    default: int
    minimum: int
    maximum: int
    description: str
    # `init` takes it from the model or the data, so the run file does not list it.
    is_derived: bool = False
    # A recipe omits it at its default, so it can be added to a released version of a program.
    is_optional: bool = False


class MemoryNeeds(NamedTuple):
    """The main memory of one computation, besides its base weights."""

    execution_bytes: int = 0
    # What an execution keeps while another has the device.
    suspended_bytes: int = 0
    dispute_bytes: int = 0
    # How many executions the device's own memory holds.
    max_execution_count: int = sys.maxsize
    # It runs before the weights are downloaded, and can use their memory.
    self_test_bytes: int = 0


def format_gib(byte_count: int) -> str:
    return f"{byte_count / 2**30:.2f} GiB"


class Program(ABC):
    """A model and its local training steps, as a function of the recipe and the slot only.

    A subclass implements `get_tensor_shapes` and `build_steps`. Threads share one instance.
    """

    # Increase it with every change to the result or to the sequence of operations.
    VERSION: ClassVar[int] = 1
    SETTINGS: ClassVar[Mapping[str, Setting]] = {}
    # The value of `registry.compute_known_answer` on a machine that computes correctly.
    KNOWN_ANSWER: ClassVar[str] = ""
    # A fused call holds the outputs of all its steps in memory at once, and cannot be suspended.
    MAX_FUSED_STEPS: ClassVar[int] = 8

    # The result of `select_device`. It must not change any digest.
    device = "cpu"
    # The amendments that `settings` includes, and the program of the manifest if there are any.
    training: Training = ()
    _unamended: "Self | None" = None

    def __init__(self, recipe: Recipe) -> None:
        self.recipe = recipe
        self.settings: Settings = recipe.program.settings
        self.parameter_count = recipe.parameter_count
        self.tensor_shapes = self.get_tensor_shapes(self.settings)

    @classmethod
    @abstractmethod
    def get_tensor_shapes(cls, settings: Settings) -> dict[str, Shape]:
        """Return the shape of each Q16 weight tensor, in the order of the parameter vector."""

    @abstractmethod
    def build_steps(self) -> Sequence[Step]:
        """Return the steps that compute the values `update/i` from the values `base/i`."""

    @classmethod
    def get_default_norm_cap(cls, settings: Settings) -> int:
        """Return a `Recipe.norm_cap` that rarely clips an honest update."""
        return 256

    @classmethod
    def select_device(cls, name: str) -> str:
        """Return the device that the user's `name` stands for. "auto" means the best present."""
        if name not in ("auto", "cpu"):
            raise ConfigurationError(f'device={name!r} is not supported: this program needs "cpu"')
        return "cpu"

    @classmethod
    def list_devices(cls, name: str, core_count: int) -> list[str]:
        """Return every device that `name` stands for, the best first, for `core_count` cores."""
        return [cls.select_device(name)]

    def count_threads(self) -> int:
        """Return how many threads one execution on `device` uses."""
        return 1

    def fit_memory(self, execution_count: int = 1) -> MemoryNeeds:
        """Return the needs on `device`, or raise `ConfigurationError` if its own memory is short.

        It may change `device` to a variant of which `execution_count` fit at once.
        """
        return MemoryNeeds()

    def run_self_test(self) -> None:  # noqa: B027
        """Raise `VerificationError` unless `device` computes exactly at this run's shapes."""

    def get_device_test_recipe(self) -> Recipe | None:
        """Return a short contribution at full size, on which every device must match a CPU.

        It may read `device_test.DEVICE_TEST_BYTES` of the dataset. None: there is no such test.
        """
        return None

    def get_probe_recipe(self) -> Recipe:
        """Return the recipe of the contributions that test this program at each start.

        A program whose contributions take minutes returns a small model of the same kind.
        """
        return self.recipe

    def release_device(self, values: Mapping[str, Any]) -> None:  # noqa: B027
        """Move the live `values` of a suspended execution out of the memory of `device`."""

    def create_initial_weights(self, parameter_range: range) -> NDArray[np.int32]:
        """Return the weights before round 1. The default is uniform in [-1/8, 1/8)."""
        hasher = create_hasher("initial-weights").update(encode(self.recipe.seed))
        stream = hasher.digest(2 * len(parameter_range), seek=2 * parameter_range.start)
        weights = allocate_array(len(parameter_range), np.int32)
        weights[:] = np.frombuffer(stream, "<i2")
        weights >>= 2
        return weights

    def get_held_out_ranges(self) -> list[range]:
        """Return the byte ranges of the dataset that `compute_loss` reads."""
        return []

    def compute_loss(self, weights: Weights, dataset: Dataset) -> float | None:
        """Return the held-out loss in nats per token, or None if the program defines none."""
        return None

    def compute_logits(self, weights: Weights, prompt: bytes) -> NDArray[np.float64] | None:
        """Return the 256 logits of the byte after `prompt`, or None if the program has none."""
        return None

    @cached_property
    def graph(self) -> Graph:
        return Graph(self.recipe, self.build_steps())

    def amend_training(self, training: Training) -> Self:
        """Return the program of a slot to which exactly the amendments `training` apply."""
        if training == self.training:
            return self
        unamended = self._unamended or self
        return cast(Self, unamended._load_amended(training, self.device) if training else unamended)

    @cached_property
    def _load_amended(self) -> Callable[[Training, str], "Program"]:
        @lru_cache(MAX_AMENDED_PROGRAMS)
        def load_amended(training: Training, device: str) -> Program:
            settings = dict(self.settings)
            if LOCAL_STEPS in settings:
                lower_steps = compute_work_size(self.recipe, training).lower_steps
                settings[LOCAL_STEPS] = lower_steps * get_work_factor(training)
            spec = replace(self.recipe.program, settings=settings)
            program = type(self)(replace(self.recipe, program=spec))
            program.device, program.training, program._unamended = device, training, self
            return program

        return load_amended

    @cached_property
    def step_stride(self) -> int:
        """The steps of data that each slot of the round is given. A lower slot reads a prefix."""
        return compute_work_size((self._unamended or self).recipe, self.training).upper_steps

    def count_earlier_steps(self, round_number: int) -> int:
        """Return the sum of `step_stride` over all rounds before `round_number`.

        A program that reads its data in sequence continues from there after an amendment.
        """
        size = compute_work_size((self._unamended or self).recipe, ())
        step_count = (round_number - 1) * size.upper_steps
        for item in select_training(self.training, round_number):
            old_stride, size = size.upper_steps, size.apply_change(item.change)
            step_count += (round_number - item.first_round) * (size.upper_steps - old_stride)
        return step_count

    def replace_steps(self, steps: Sequence[Step]) -> Self:
        """Return a copy of this program that executes `steps`."""
        program = copy.copy(self)
        program.graph = Graph(self.recipe, steps)
        return program

    def remove_fused_paths(self) -> Self:
        """Return a copy of this program that executes every operation separately."""
        return self.replace_steps([Step(step.operations) for step in self.graph.steps])

    @property
    def step_count(self) -> int:
        return len(self.graph.steps)

    @property
    def reads_weights(self) -> bool:
        """Whether execution needs the values of the base weights and not only their digests."""
        return self.graph.reads_weights

    def count_operations(self, step_index: int) -> int:
        return len(self.graph.steps[step_index].operations)

    def get_data_ranges(self, round_number: int, host_index: int) -> list[range]:
        """Return the byte ranges of the dataset that a contribution reads.

        If the program cannot select them, it reads none, and its execution raises that error first.
        """
        try:
            return self.select_data_ranges(round_number, host_index)
        except MemoryError:
            raise
        except Exception:
            return []

    def select_data_ranges(self, round_number: int, host_index: int) -> list[range]:
        """Like `get_data_ranges`, but raise if the selection fails or leaves the dataset."""
        byte_ranges = self.graph.select_data(range(self.step_count), round_number, host_index)
        list_chunk_indexes(self.recipe.dataset, byte_ranges, list_added_specs(self.training))
        return byte_ranges


def create_initial_stripe(program: Program, stripe_index: int) -> NDArray[np.int32]:
    return program.create_initial_weights(program.recipe.get_stripe_range(stripe_index))


def split_tensors(shapes: Mapping[str, Shape], parameters: Value) -> dict[str, Value]:
    """Return a view of each tensor of the parameter vector `parameters`."""
    tensors = {}
    offset = 0
    for name, shape in shapes.items():
        size = math.prod(shape)
        tensors[name] = parameters[offset : offset + size].reshape(shape)
        offset += size
    return tensors


def build_load_operation(recipe: Recipe, name: str, max_magnitude: int) -> Operation:
    """Return the operation that joins the base stripes and saturates them at `max_magnitude`."""

    def load_weights(context: OperationContext, *stripes: Value) -> Value:
        parameters = np.concatenate(stripes)
        return parameters.clip(-max_magnitude, max_magnitude, out=parameters)

    inputs = tuple(map(get_base_name, range(recipe.stripe_count)))
    output_type = ValueType((recipe.parameter_count,), np.int32, max_magnitude)
    return Operation(name, inputs, output_type, load_weights)


def build_encode_step(recipe: Recipe, trained_name: str) -> Step:
    """Return the step that encodes the parameter vector `trained_name` minus the base weights."""
    codec = create_codec(recipe.update_codec)

    def encode_stripe(start: int, context: OperationContext, trained: Value, base: Value) -> Value:
        difference = trained[start : start + len(base)] - base
        return np.frombuffer(codec.encode(difference, recipe.norm_cap), np.uint8)

    operations = []
    for index in range(recipe.stripe_count):
        stripe_range = recipe.get_stripe_range(index)
        operations.append(
            Operation(
                get_update_name(index),
                (trained_name, get_base_name(index)),
                ValueType((codec.get_encoded_bytes(len(stripe_range)),), np.uint8),
                partial(encode_stripe, stripe_range.start),
            )
        )
    return Step(operations)
