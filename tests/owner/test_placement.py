from roundledger.owner.placement import plan_placement
from roundledger.owner.settings import ClusterSettings


def test_referee_machines_run_only_referees():
    cluster = ClusterSettings(machines=("a", "b", "c"), referee_machines=(" GPU ",))
    nodes = plan_placement(cluster, stripe_count=1).nodes
    assert [node.name for node in nodes if node.host == "gpu"] == ["referee-0"]
    assert len(nodes) == 7
