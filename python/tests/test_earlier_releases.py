"""Files of the pure Python package. Those of 6912f48, 0.2.0 and 0.3.0 have the same bytes."""

import shutil
from pathlib import Path

import pytest

from coreguard import Client, Cursor, Import, Journal, Network, Program, build_package, load_key

DIRECTORY = Path(__file__).parent / "data"
NETWORK, KEY = Network.load(DIRECTORY / "network.json"), load_key(DIRECTORY / "builder.key")


def test_journal_has_the_hashes_that_the_same_work_gets_now(tmp_path):
    data = bytes(range(256)) * 1000
    imports = [(bytes([1]) * 32, 7), Import(bytes([2]) * 32, 3, is_by_package=True)]
    with Journal(shutil.copy(DIRECTORY / "0.3.0.journal", tmp_path)) as journal:
        entries = journal.entries
    assert [(each.core, each.anchor_slot) for each in entries] == [(0, 5), (1, 70_000)]
    for entry in entries:
        options = {"imports": imports, "anchor_slot": entry.anchor_slot}
        assert build_package(NETWORK, KEY, entry.core, data, **options).hash == entry.package_hash


@pytest.mark.parametrize(
    ("program", "expected"),
    [
        (None, "fb88f28045c9f9e1436273419229332fc73b2884b07c70d51db023a54c305239"),
        (
            Program(b"blob", 2, b"p", 9),
            "c455e3438d400254b053f4939600ea31b3d69f641b9a82e8f5eda098c208a317",
        ),
    ],
)
def test_package_without_data_keeps_its_hash(program, expected):
    package = build_package(NETWORK, KEY, 0, b"", program=program, anchor_slot=5)
    assert package.hash.hex() == expected


def test_cursor_opens_unchanged_and_only_for_its_network(devnet):
    cursor = Cursor.load(path := DIRECTORY / "0.3.0.cursor")
    assert f"{cursor}\n" == path.read_text()
    assert (cursor.cores, cursor.builder) == ({0, 1}, bytes([3]) * 32)
    assert cursor.get_first_open_slot() == 8
    with pytest.raises(ValueError, match="another network"):
        Client(devnet.network).follow_packages(cursor)
