from roundledger.owner.directory import RunDirectory
from roundledger.training.registry import build_recipe
from roundledger.verify.checkpoints.checkpoint_files import load_checkpoint
from tests.support.commands import run_json


def test_a_released_run_continues_with_weight_decay(root, key_option):
    options = "--from", root / "checkpoint", "--text", root / "export" / "dataset.bin"
    run_json("init", root / "successor", *options, *key_option)
    parent = load_checkpoint(root / "checkpoint", key_option[1])
    manifest, default = RunDirectory(root / "successor").read_run().manifest, build_recipe()
    assert manifest.initial_checkpoint.stripe_weights == parent.checkpoint.stripe_weights
    assert manifest.recipe.weight_decay_ppm == default.weight_decay_ppm > 0
    assert manifest.recipe.schedules == default.schedules
