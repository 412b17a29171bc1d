"""The replicas are restored from before a removal, whose chunks the aggregators have erased."""

import shutil

from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import ClusterSettings, RunSettings, TrainingSettings
from tests.owner.test_hand_over import DOCUMENT, TEXT
from tests.support.commands import run_json, start_cluster, wait_for_status


def test_a_takedown_that_the_ledger_lost_can_be_repeated(tmp_path):
    path, cluster = tmp_path / "run", ClusterSettings(replica_count=1, beacon_length=4096)
    settings = RunSettings(training=TrainingSettings("synthetic"), cluster=cluster)
    create_run(path, settings, text=TEXT.encode())
    (tmp_path / "document").write_text(DOCUMENT)

    def take_down_document():
        with start_cluster(path):
            run_json("data", "exclude", path, "--document", tmp_path / "document")
            (order,) = run_json("data", "remove", path)["orders"]
            dataset_path = path / "nodes" / "aggregator-0" / "dataset.txt"
            wait_for_status(path, lambda _: DOCUMENT not in dataset_path.read_text())
        return order["action"]

    shutil.copytree(path, tmp_path / "backup")
    expected = take_down_document()
    for name in ("replica-0", "referee-0"):
        shutil.rmtree(path / "nodes" / name)
        shutil.copytree(tmp_path / "backup" / "nodes" / name, path / "nodes" / name)
    shutil.rmtree(path / "nodes" / "aggregator-0" / "data")
    assert take_down_document() == expected
