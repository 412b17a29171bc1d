import grp
import os
import pwd
from pathlib import Path

import pytest

from roundledger.protocol.errors import ConfigurationError
from roundledger.storage.local_files import read_file, read_record_file, write_record_file


def test_secret_is_private_and_is_refused_otherwise(tmp_path):
    for name in "secret", "public":
        write_record_file(tmp_path / name, "key", 7, is_secret=name == "secret")
        assert read_record_file(tmp_path / name, "key", int, is_secret=name == "secret") == 7
    (tmp_path / "secret").chmod(0o640)
    with pytest.raises(ConfigurationError, match="chmod 600"):
        read_file(tmp_path / "secret", 100, is_secret=True)


def test_secret_may_have_the_group_of_a_kubernetes_volume(tmp_path, monkeypatch):
    (path := tmp_path / "secret").write_bytes(b"a")
    path.chmod(0o660)
    assert read_file(path, 100, is_secret=True) == b"a"
    path.chmod(0o664)
    with pytest.raises(ConfigurationError, match="mode 0664"):
        read_file(path, 100, is_secret=True)
    path.chmod(0o660)
    monkeypatch.setattr(os, "getegid", lambda: path.stat().st_gid + 1)
    monkeypatch.setattr(os, "getgroups", list)
    with pytest.raises(ConfigurationError, match="mode 0660"):
        read_file(path, 100, is_secret=True)


@pytest.mark.parametrize("is_primary_group", [True, False])
def test_secret_of_a_group_with_another_member_is_refused(tmp_path, monkeypatch, is_primary_group):
    (path := tmp_path / "secret").write_bytes(b"a")
    path.chmod(0o660)
    group_id = path.stat().st_gid
    user = pwd.struct_passwd(("bob", "", 54321, group_id + (not is_primary_group), "", "", ""))
    group = grp.struct_group(("users", "", group_id, [] if is_primary_group else ["bob"]))
    monkeypatch.setattr(pwd, "getpwall", lambda: [user])
    monkeypatch.setattr(grp, "getgrgid", lambda _: group)
    with pytest.raises(ConfigurationError, match="mode 0660"):
        read_file(path, 100, is_secret=True)


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        (b"key", b"order", "not a roundledger key"),
        (b" 1\n", b" 99\n", "version"),
        (b"\n\x07", b"\n\x08", "damaged"),
    ],
)
def test_changed_record_file_is_refused(tmp_path, old, new, message):
    path = tmp_path / "file"
    write_record_file(path, "key", 7)
    path.write_bytes(path.read_bytes().replace(old, new, 1))
    with pytest.raises(ConfigurationError, match=message):
        read_record_file(path, "key", int)


def test_size_limit_is_inclusive(tmp_path):
    (tmp_path / "file").write_bytes(b"abc")
    assert read_file(tmp_path / "file", 3) == b"abc"
    with pytest.raises(ConfigurationError, match="exceeds the limit"):
        read_file(tmp_path / "file", 2)


def test_size_limit_covers_a_pipe():
    reader, writer = os.pipe()
    os.write(writer, b"abc")
    os.close(writer)
    with os.fdopen(reader), pytest.raises(ConfigurationError, match="exceeds the limit"):
        read_file(Path(f"/dev/fd/{reader}"), 2)
