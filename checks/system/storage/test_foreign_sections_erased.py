"""Two validators on one host start with each other's `sections` volume, and erase it instead of
refusing it. In the control each has its own volume.
"""

import signal

import pytest

from support import IS_CONTROL, require


@pytest.mark.ci
def test_foreign_sections_erased(cluster):
    cluster.start(slot_ms=500)
    require(cluster.submit_file(cluster.create_file(100_000)).fields, "no receipt")
    cluster.sleep_slots(4)
    nodes = cluster.nodes[:2]
    for node in nodes:
        node.stop(signal.SIGTERM)
        (node.data_directory / "sections").rename(node.directory / "volume")
    paths = [path for node in nodes for path in (node.directory / "volume").iterdir()]
    contents = {path: path.read_bytes().rstrip(b"\0") for path in paths}
    for node, owner in zip(nodes, nodes if IS_CONTROL else nodes[::-1], strict=True):
        (node.data_directory / "sections").symlink_to(owner.directory / "volume")
        node.start()
    cluster.sleep_slots(16)
    print(f"ready: {[node.is_ready() for node in nodes]}")
    erased_count = sum(
        not (path.exists() and path.read_bytes().startswith(contents[path])) for path in paths
    )
    assert not erased_count, f"{erased_count} of {len(paths)} sections are erased"
