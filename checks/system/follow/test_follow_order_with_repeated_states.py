"""Followers return an importer before every exporter of its import if a slot repeats a state."""

import asyncio
import json

import coreguard

from support import IS_CONTROL, require

# The states of one slot's packages. Each imports the previous one's root, and the first imports Z.
CHAINS = ["ABA", "ABAZ"] * 8


async def submit_chains(cluster):
    """Returns each package's chain, imported root and own root by hash, and Python's order."""
    network = coreguard.Network.load(cluster.network_path)
    key = coreguard.load_key(cluster.directory / "builder-0.key")
    packages = {}
    async with coreguard.Client(network) as client:

        async def submit_state(chain, state, slot, parent_root):
            imports = [(parent_root, 0)] if parent_root else []
            data = f"{state} {len(packages) if IS_CONTROL else ''}".encode()
            package = coreguard.build_package(
                network, key, 0, data, imports=imports, anchor_slot=slot
            )
            report = (await client.submit_package(package)).report
            packages[report.package_hash] = (chain, parent_root, report.segments_root)
            return report.segments_root

        for index, chain in enumerate(CHAINS):
            root = await submit_state(chain, f"Z {index}", int(cluster.get_slot()), None)
            await asyncio.sleep(2 * cluster.slot_ms / 1000)
            slot = int(cluster.get_slot())
            for state in chain:
                root = await submit_state(chain, f"{state} {index}", slot, root)
        follower = client.follow_packages(coreguard.Cursor.create(network, [0]))
        async with asyncio.timeout(30):
            return packages, [(await anext(follower)).report.package_hash for _ in packages]


def list_misordered_chains(packages, order):
    """Returns the chain of each package that precedes all exporters of its imported root."""
    exported_roots, chains = {None}, []
    for chain, imported_root, root in map(packages.get, order):
        if imported_root not in exported_roots:
            chains.append(chain)
        exported_roots.add(root)
    return sorted(chains)


def test_follow_order_with_repeated_states(cluster):
    cluster.start(slot_ms=500)
    packages, python_order = asyncio.run(submit_chains(cluster))
    lines = cluster.run_client("follow", "--core", 0, timeout_secs=8).stdout.splitlines()
    cli_order = [bytes.fromhex(json.loads(line)["package_hash"][2:]) for line in lines]
    require(sorted(cli_order) == sorted(python_order), "the followers returned different packages")
    cli_chains, python_chains = (
        list_misordered_chains(packages, order) for order in (cli_order, python_order)
    )
    assert not cli_chains and not python_chains, (
        f"of {len(CHAINS)} chains, an importer preceded every exporter of its import in {cli_chains} with `follow`, and in {python_chains} with Python"
    )
