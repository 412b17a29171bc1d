"""A restored run keeps its plug-in's release, which its running volunteers have installed."""

from roundledger.owner.ordering.signing import Owner
from tests.integration.test_plugins import (  # noqa: F401
    create_toy_run,
    install_plugin,
    start_volunteer,
    wait_for_finality,
)
from tests.support.commands import run_command, run_json, start_cluster


def test_restore_signs_another_release_only_on_request(tmp_path, install_plugin):  # noqa: F811
    install_plugin("100")
    owner = create_toy_run(path := tmp_path / "run", host_count=1)
    with start_cluster(path), start_volunteer(path, owner):
        wait_for_finality(path, 1)
        run_json("backup", path, tmp_path / "backup")
    install_plugin("50 + 50")
    arguments = "restore", tmp_path / "backup", tmp_path / "new"
    assert "install the release that `init` used" in run_command(*arguments).stderr
    run_json(*arguments, "--change-release")
    assert Owner(tmp_path / "new").run.manifest.program_digest != owner.run.manifest.program_digest
