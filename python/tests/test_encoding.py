"""The codec, the shuffle and the decoder, without a network."""

import json
import os
from pathlib import Path

import pytest

from coreguard import Import, InvalidDataError, Network, load_key
from coreguard.codec import Reader, decode_exact, encode_compact
from coreguard.crypto import is_valid_signature
from coreguard.erasure import recover_data_shards
from coreguard.network import shuffle_items


@pytest.fixture
def vectors_directory():
    if "JAM_VECTORS_DIR" not in os.environ:
        pytest.skip("JAM_VECTORS_DIR is not set")
    return Path(os.environ["JAM_VECTORS_DIR"])


@pytest.mark.parametrize(
    ("value", "encoding"),
    [
        (0, "00"),
        (127, "7f"),
        (128, "8080"),
        (16383, "bfff"),
        (16384, "c00040"),
        (2**56 - 1, "fe" + "ff" * 7),
        (2**64 - 1, "ff" * 9),
    ],
)
def test_compact_encoding(value, encoding):
    assert encode_compact(value).hex() == encoding
    assert decode_exact(bytes.fromhex(encoding), Reader.read_compact) == value


@pytest.mark.parametrize("encoding", ["", "80", "807f", "0000"])
def test_invalid_compact_is_rejected(encoding):
    with pytest.raises(InvalidDataError):
        decode_exact(bytes.fromhex(encoding), Reader.read_compact)


def test_signature_rules_are_zip_215():
    # R has order 2 and the key is the identity: only the cofactored equation holds.
    order_two_point, identity = (2**255 - 20).to_bytes(32, "little"), (1).to_bytes(32, "little")
    assert is_valid_signature(identity, b"message", order_two_point + bytes(32))
    assert not is_valid_signature(b"\2" + bytes(31), b"message", order_two_point + bytes(32))


@pytest.mark.parametrize("load_file", [Network.load, load_key])
@pytest.mark.parametrize("contents", [b"", b"[]", b'{"version": 2}', b"0x00", b"\xff"])
def test_invalid_file_is_rejected(tmp_path, load_file, contents):
    (tmp_path / "invalid").write_bytes(contents)
    with pytest.raises(InvalidDataError, match="invalid is not"):
        load_file(tmp_path / "invalid")


def test_shuffle_vectors(vectors_directory):
    for case in json.loads((vectors_directory / "shuffle_tests.json").read_text()):
        assert shuffle_items(range(case["input"]), bytes.fromhex(case["entropy"])) == case["output"]


@pytest.mark.parametrize(("shard_count", "threshold"), [(6, 2), (1023, 342)])
def test_erasure_vectors(vectors_directory, shard_count, threshold):
    paths = vectors_directory.glob("erasure/**/*.json")
    cases = [json.loads(path.read_text()) for path in paths]
    cases = [case for case in cases if len(case["shards"]) == shard_count]
    case = max(cases, key=lambda case: len(case["data"]))
    shards = [bytes.fromhex(shard[2:]) for shard in case["shards"]]
    indices = [*range(threshold - 2), shard_count // 2, shard_count - 1]
    assert recover_data_shards({index: shards[index] for index in indices}) == shards[:threshold]


@pytest.mark.parametrize("is_by_package", [False, True])
def test_import_index_does_not_overflow_into_its_flag(is_by_package):
    with pytest.raises(ValueError, match="segment_index is 32768"):
        Import(bytes(32), 32_768, is_by_package).encode()
