"""The C2SP formats of witness keys and cosignatures, and the log behind them."""

from base64 import b64decode
from hashlib import sha256

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from roundledger.protocol.errors import ConfigurationError, ForkError
from roundledger.protocol.witnessing import Witness, WitnessKey, format_note_text, parse_witnesses
from roundledger.verify.watch.cosignature_log import RECORD_BYTES, CosignatureLog, CosignedRound
from tests.simulation.disk import MemoryDisk

RUN_ID, DIGEST = bytes(range(32)), b"\xfb" * 32
KEY = WitnessKey("witness.example.org/a", b"k" * 32)
TEXT = format_note_text(RUN_ID, 7, DIGEST)


def test_note_verifies_by_the_specification_with_another_library():
    name, key_id, encoded_key = str(KEY.witness).split("+", 2)
    key = b64decode(encoded_key)
    assert key[0] == 4 and key_id == sha256(f"{name}\n".encode() + key).hexdigest()[:8]
    body, line = KEY.sign_note(TEXT, 1679315147).split("\n\n")
    dash, signer_name, encoded = line.removesuffix("\n").split(" ")
    data = b64decode(encoded)
    assert (dash, signer_name, data[:4].hex()) == ("\u2014", name, key_id)
    assert int.from_bytes(data[4:12], "big") == 1679315147
    message = f"cosignature/v1\ntime 1679315147\n{body}\n".encode()
    Ed25519PublicKey.from_public_bytes(key[1:]).verify(data[12:], message)


def test_signature_holds_only_for_its_key_run_round_and_digest():
    note, witness = KEY.sign_note(TEXT, 1), KEY.witness
    assert witness.find_signed_digest(note, RUN_ID, 7) == DIGEST
    assert witness.find_signature(note.replace("\n", "\r\n"), TEXT)
    assert not witness.find_signed_digest(note, RUN_ID, 8)
    assert not witness.find_signed_digest(note, bytes(32), 7)
    assert not witness.find_signature(note, format_note_text(RUN_ID, 7, bytes(32)))
    assert not WitnessKey(witness.name, b"o" * 32).witness.find_signature(note, TEXT)
    assert not any(
        witness.find_signed_digest(note[:size], RUN_ID, 7) for size in range(len(note) - 1)
    )


def test_pasted_key_is_parsed_and_a_damaged_or_repeated_one_refused():
    text = f"{KEY.witness}@https://witness.example.org"
    assert str(Witness.parse(f' "{text}"\r\n')) == text
    for damaged in ("", text[1:], text.replace("@", "x@"), text.replace("+", " ")):
        with pytest.raises(ConfigurationError, match="witness-key"):
            Witness.parse(damaged)
    with pytest.raises(ConfigurationError, match="same key"):
        parse_witnesses((text, str(WitnessKey("other", b"k" * 32).witness)))


def test_log_keeps_each_round_once_and_replaces_only_a_torn_end():
    disk, items = MemoryDisk(), [CosignedRound(number, DIGEST, number) for number in (3, 4, 5)]
    log = CosignatureLog(disk, RUN_ID)
    log.append_records(items)
    ((name, data),) = disk.copy_image().items()
    disk.restore_image({name: data[:-RECORD_BYTES] + bytes(RECORD_BYTES + 9)})
    assert log.read_record(5)[0] is None
    log.append_records([items[1]._replace(time_seconds=99), items[2]])
    assert [log.read_record(number) for number in range(2, 7)] == [
        (i, 5) for i in (None, *items, None)
    ]
    with pytest.raises(ForkError, match="round 4"):
        log.append_records([CosignedRound(4, bytes(32), 1), CosignedRound(6, DIGEST, 1)])
    assert disk.copy_image() == {name: data}


def test_log_rewrites_a_record_that_is_torn_in_the_middle_of_one_write():
    disk, items = MemoryDisk(), [CosignedRound(number, DIGEST, number) for number in (1, 2, 3)]
    log = CosignatureLog(disk, RUN_ID)
    log.append_records(items)
    ((name, data),) = disk.copy_image().items()
    torn = data[: RECORD_BYTES + 9] + bytes(RECORD_BYTES - 9) + data[-RECORD_BYTES:]
    disk.restore_image({name: torn})
    # Nothing shows that round 2 had this checkpoint before the damage.
    log.append_records(items[:2])
    with pytest.raises(ForkError, match="round 3"):
        log.append_records([items[1], CosignedRound(3, bytes(32), 3)])
    assert disk.copy_image() == {name: torn}
    log.append_records([*items[:2], items[2]._replace(time_seconds=99)])
    assert disk.copy_image() == {name: data}
