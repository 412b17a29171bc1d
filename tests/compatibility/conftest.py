import shutil

import pytest

from tests.compatibility.generate import RELEASES_DIRECTORY


@pytest.fixture(params=sorted(RELEASES_DIRECTORY.glob("*.tar.*")), ids=lambda path: path.name)
def archive_path(request):
    return request.param


@pytest.fixture
def root(archive_path, tmp_path):
    """The files that one release wrote."""
    shutil.unpack_archive(archive_path, tmp_path)
    return tmp_path


@pytest.fixture
def key_option(root):
    return "--owner-key", (root / "owner-key.txt").read_text()
