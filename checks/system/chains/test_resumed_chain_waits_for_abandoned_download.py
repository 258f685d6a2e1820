"""A chain must resume a block whose recorded package was never certified and is no longer signable.

Block 1 imports the 12 MB that block 0 has exported. It is issued while the validators are down, and
the builder resumes after their restart, on a downlink that takes 2 s for those imports. The control
resumes without the journal's entry.
"""

import os

import coreguard

from support import IS_CONTROL, require, run_checked

STATE_SEGMENT_COUNT = 3_000
DOWNLINK_MBIT = 50
WINDOW_SLOTS = 12


def limit_downlink(nodes):
    """Limits the datagrams from a validator's port to any other port, with a queue of 100 ms."""
    commands = [
        "qdisc add dev lo root handle 1: htb default 1",
        "class add dev lo parent 1: classid 1:1 htb rate 20gbit quantum 60000",
        f"class add dev lo parent 1: classid 1:2 htb rate {DOWNLINK_MBIT}mbit quantum 1500 burst 128k cburst 128k",
        f"qdisc add dev lo parent 1:2 bfifo limit {DOWNLINK_MBIT * 12_500}",
    ]
    for node in nodes:
        commands += [
            f"filter add dev lo parent 1: protocol ip prio 1 u32 match ip dport {node.port} 0xffff flowid 1:1",
            f"filter add dev lo parent 1: protocol ip prio 2 u32 match ip sport {node.port} 0xffff flowid 1:2",
        ]
    for command in commands:
        run_checked("tc", *command.split())


async def submit_child(network, key, journal_path, parent, **options):
    """Returns the receipt of block 1, or the error of its unknown outcome."""
    async with (
        coreguard.Client(network) as client,
        coreguard.ChainSubmitter(
            client, key, 0, journal_path=journal_path, first_index=1, parent=parent
        ) as chain,
    ):
        imports = range(STATE_SEGMENT_COUNT)
        try:
            return await (await chain.submit_block(b"block 1", parent_imports=imports, **options))
        except coreguard.OutcomeUnknownError as error:
            return error


async def test_resumed_chain_waits_for_abandoned_download(cluster):
    cluster.start()
    network = coreguard.Network.load(cluster.network_path)
    key = coreguard.load_key(cluster.directory / "builder-0.key")
    journal_path = cluster.directory / "chain.journal"
    async with (
        coreguard.Client(network) as client,
        coreguard.ChainSubmitter(client, key, 0, journal_path=journal_path) as chain,
    ):
        state = os.urandom(STATE_SEGMENT_COUNT * coreguard.SEGMENT_SIZE)
        parent = await (await chain.submit_block(state))

    for node in cluster.nodes:
        node.stop()
    result = await submit_child(network, key, journal_path, parent, timeout_secs=3)
    require(isinstance(result, coreguard.OutcomeUnknownError), "block 1 has a receipt too early")
    require("\n1 root:" in journal_path.read_text(), "the journal has no package of block 1")
    cluster.start_nodes(cluster.nodes)
    cluster.sleep_slots(WINDOW_SLOTS)
    limit_downlink(cluster.nodes)
    if IS_CONTROL:
        journal_path.unlink()

    result = await submit_child(network, key, journal_path, parent)
    assert isinstance(result, coreguard.Receipt), f"all validators are up, but {result}"
