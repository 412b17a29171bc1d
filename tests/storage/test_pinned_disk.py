"""A pinned disk never uses another directory that appears at its path."""

import pytest

from roundledger.storage.disk import DamagedRecordError, FileDisk, StorageError


@pytest.mark.parametrize("is_removed", [False, True])
@pytest.mark.parametrize(
    "use_disk",
    [
        lambda disk: disk.open_file("log", create=True),
        lambda disk: disk.rename_file("log", "other"),
        lambda disk: disk.delete_file("log"),
        lambda disk: disk.list_files(),
        lambda disk: disk.get_size("log"),
    ],
)
def test_operation_fails_once_the_directory_is_replaced(tmp_path, use_disk, is_removed):
    root = tmp_path / "data"
    disk = FileDisk(root, is_pinned=True)
    assert not disk.is_replaced()
    root.rename(tmp_path / "hidden")
    if not is_removed:
        root.mkdir()
        (root / "log").write_bytes(b"entries")
    with pytest.raises(StorageError, match="has been replaced") as caught:
        use_disk(disk)
    assert not isinstance(caught.value, DamagedRecordError)
    assert not root.exists() if is_removed else (root / "log").read_bytes() == b"entries"
