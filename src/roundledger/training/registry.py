"""Finds programs by name, builds their recipes and runs their known-answer tests."""

import math
from importlib.metadata import EntryPoint, entry_points

from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import create_hasher, hash_values
from roundledger.protocol.encoding import MAX_INTEGER
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.identifiers import (
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.recipe import (
    CodecSpec,
    DatasetSpec,
    OptimizerSpec,
    ProgramSpec,
    Recipe,
    RecipeV2,
    TensorSpec,
)
from roundledger.training.built_ins import BUILT_IN_PROGRAMS
from roundledger.training.dataset import WholeDataset, load_default_text
from roundledger.training.execution import execute_contribution
from roundledger.training.layout import compute_stripe_bounds
from roundledger.training.program import Program, Settings, create_initial_stripe
from roundledger.training.weights import Weights

ENTRY_POINT_GROUP = "roundledger.programs"
_SELF_TEST_TEXT_BYTES = 65536


def is_built_in(program_name: str) -> bool:
    return program_name in BUILT_IN_PROGRAMS


def find_program_class(name: str) -> type[Program]:
    """Import the built-in or installed program `name`. A plug-in cannot replace a built-in."""
    if name in BUILT_IN_PROGRAMS:
        entry_point = EntryPoint(name, BUILT_IN_PROGRAMS[name], ENTRY_POINT_GROUP)
    else:
        installed = entry_points(group=ENTRY_POINT_GROUP)
        if name not in installed.names:
            available = ", ".join(sorted({*BUILT_IN_PROGRAMS, *installed.names}))
            raise ConfigurationError(f"program {name!r} is not installed; available: {available}")
        entry_point = installed[name]
    program_class = entry_point.load()
    if not (isinstance(program_class, type) and issubclass(program_class, Program)):
        raise ConfigurationError(f"entry point {entry_point.value!r} is not a Program subclass")
    return program_class


def load_program(recipe: Recipe, device: str = "cpu") -> Program:
    """Return the program of `recipe`. Raise `ConfigurationError` if it cannot run here."""
    spec = recipe.program
    program_class = find_program_class(spec.name)
    if spec.version != program_class.VERSION:
        raise ConfigurationError(
            f"the run needs version {spec.version} of program {spec.name!r}, "
            f"but version {program_class.VERSION} is installed"
        )
    _validate_settings(program_class, spec)
    parameter_count = _count_parameters(program_class, spec.settings)
    if parameter_count != recipe.parameter_count:
        raise ConfigurationError(
            f"program {spec.name!r} has {parameter_count} parameters, "
            f"but stripe_bounds end at {recipe.parameter_count}"
        )
    program = program_class(recipe)
    program.device = program_class.select_device(device.strip().lower())
    return program


def build_recipe(
    program_name: str = "decoder",
    settings: Settings | None = None,
    text: bytes | DatasetSpec | None = None,
    seed: int = 0,
    stripe_count: int = 1,
    update_codec: CodecSpec | None = None,
    delta_codec: CodecSpec | None = None,
    optimizer: OptimizerSpec | None = None,
    norm_cap: int | None = None,
) -> RecipeV2:
    """Return a validated recipe. None and omitted settings select the defaults."""
    program_class = find_program_class(program_name)
    defaults = {name: setting.default for name, setting in program_class.SETTINGS.items()}
    spec = ProgramSpec(program_name, program_class.VERSION, {**defaults, **(settings or {})})
    _validate_settings(program_class, spec)
    for name, setting in program_class.SETTINGS.items():
        if setting.is_optional and spec.settings[name] == setting.default:
            del spec.settings[name]
    if norm_cap is None:
        norm_cap = program_class.get_default_norm_cap(spec.settings)
    _validate_integer("seed", seed, 0, MAX_INTEGER)
    _validate_integer("norm_cap", norm_cap, 1, MAX_INTEGER)
    parameter_count = _count_parameters(program_class, spec.settings)
    if not isinstance(text, DatasetSpec):
        text = WholeDataset(load_default_text() if text is None else text).spec
    shapes = program_class.get_tensor_shapes(spec.settings)
    try:
        recipe = RecipeV2(
            program=spec,
            seed=seed,
            dataset=text,
            stripe_bounds=compute_stripe_bounds(parameter_count, stripe_count),
            update_codec=update_codec or CodecSpec(),
            delta_codec=delta_codec or CodecSpec(),
            optimizer=optimizer or OptimizerSpec(),
            norm_cap=norm_cap,
            tensors=tuple(TensorSpec(name, tuple(shape)) for name, shape in shapes.items()),
        )
    except ValueError as error:
        raise ConfigurationError(str(error)) from error
    load_program(recipe)  # The program's constructor checks its own constraints.
    return recipe


def build_initial_weights(program: Program) -> Weights:
    """Return all stripes of the weights before round 1."""
    stripe_indexes = range(program.recipe.stripe_count)
    return Weights.from_stripes(create_initial_stripe(program, index) for index in stripe_indexes)


def build_self_test_text() -> bytes:
    return create_hasher("self-test").digest(_SELF_TEST_TEXT_BYTES)


def compute_known_answer(program_name: str) -> str:
    """Return the hexadecimal digest of one contribution with default settings on a fixed text."""
    text = build_self_test_text()
    program = load_program(build_recipe(program_name, text=text))
    weights = build_initial_weights(program)
    slot = Slot(
        round_number=RoundNumber(1), base_digest=weights.digest, host_index=ParticipantIndex(0)
    )
    execution = execute_contribution(program, slot, weights, WholeDataset(text))
    return hash_values("self-test", execution.step_digests, execution.update_digest).hex()


def run_self_test(program_name: str) -> None:
    """Raise `VerificationError` unless this machine reproduces the program's known answer."""
    expected = find_program_class(program_name).KNOWN_ANSWER
    actual = compute_known_answer(program_name)
    if actual != expected:
        raise VerificationError(
            f"the self-test of program {program_name!r} computed {actual}, not "
            f"KNOWN_ANSWER={expected!r}; contributions from this machine would fail audits"
        )


def _count_parameters(program_class: type[Program], settings: Settings) -> int:
    return sum(math.prod(shape) for shape in program_class.get_tensor_shapes(settings).values())


def _validate_settings(program_class: type[Program], spec: ProgramSpec) -> None:
    for name in spec.settings:
        if name not in program_class.SETTINGS:
            raise ConfigurationError(
                f"program {spec.name!r} has no setting {name!r}; "
                f"its settings are: {', '.join(program_class.SETTINGS)}"
            )
    for name, setting in program_class.SETTINGS.items():
        value = spec.settings.get(name, setting.default if setting.is_optional else None)
        _validate_integer(name, value, setting.minimum, setting.maximum)


def _validate_integer(name: str, value: object, minimum: int, maximum: int) -> None:
    if type(value) is not int or not minimum <= value <= maximum:
        raise ConfigurationError(f"{name}={value!r} must be an integer in {minimum}..{maximum}")
