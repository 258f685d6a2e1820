"""Chains of packages that each import a state, and the order in which followers return them."""

import json

import coreguard

from blackbox.wire import parse_hex

from . import require


async def submit_state(cluster, client, state, slot, parent):
    """Publishes the text `state` on core 0. It imports by root from the report `parent`, if any."""
    key = coreguard.load_key(cluster.directory / "builder-0.key")
    network = coreguard.Network.load(cluster.network_path)
    imports = [(parent.segments_root, 0)] if parent else []
    package = coreguard.build_package(
        network, key, 0, state.encode(), imports=imports, anchor_slot=slot
    )
    return (await client.submit_package(package)).report


def check_order(cluster, pairs, python_order, *options, timeout_secs):
    """Asserts that `follow` and `python_order` have each pair's exporter before its importer."""
    result = cluster.run_client("follow", "--core", 0, *options, timeout_secs=timeout_secs)
    cli_order = [parse_hex(json.loads(line)["package_hash"]) for line in result.stdout.splitlines()]
    require(sorted(cli_order) == sorted(python_order), "the followers returned different packages")
    reversed_counts = {
        name: sum(order.index(importer) < order.index(exporter) for exporter, importer in pairs)
        for name, order in [("follow", cli_order), ("Python", python_order)]
    }
    assert not any(reversed_counts.values()), f"of {len(pairs)} pairs: {reversed_counts=}"
