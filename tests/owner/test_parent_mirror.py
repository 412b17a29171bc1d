"""A successor cannot share its parent's `dataset_url`. See journal/shared-dataset-mirror.md."""

from types import SimpleNamespace

import pytest

from roundledger.owner.setup.parent import ParentRun
from roundledger.protocol.errors import ConfigurationError


def build_recipe(url):
    return SimpleNamespace(shards=SimpleNamespace(url=url))


@pytest.mark.parametrize("url", ["https://MIRROR.invalid/data/", "https://mirror.invalid:443/data"])
def test_another_spelling_of_the_mirror_is_refused(url):
    parent = ParentRun(SimpleNamespace(recipe=build_recipe("https://mirror.invalid/data")))
    parent.check_mirror(build_recipe("https://mirror.invalid/DATA"))
    with pytest.raises(ConfigurationError, match="serves an earlier run"):
        parent.check_mirror(build_recipe(url))


def test_a_malformed_mirror_of_the_parent_refuses_no_other():
    parent = ParentRun(SimpleNamespace(recipe=build_recipe("https://mirror.invalid:port/data")))
    parent.check_mirror(build_recipe("https://mirror.invalid/data"))
    with pytest.raises(ConfigurationError, match="serves an earlier run"):
        parent.check_mirror(parent.recipe)
