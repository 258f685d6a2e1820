"""Validators that move, and announce addresses that the schedule does not have."""

from ..cluster import Node
from .load import Load
from .outages import kill_nodes, wipe_node

PORT_STEP = 100


def configure_address(node: Node, port: int, public_address: str | None = None) -> None:
    """Restarts `node` on `port`. Its RPC port stays."""
    with kill_nodes([node]):
        node.write_config(f"{node.cluster.host}:{port}", public_address)


def move_node(node: Node, step_count: int) -> None:
    port = node.port + step_count * PORT_STEP
    configure_address(node, port, f"{node.cluster.host}:{port}")


def move_validators(load: Load) -> None:
    """Each command is a new client, which knows only the addresses of network.json."""
    anchor, *others = load.rng.sample(load.cluster.nodes, len(load.cluster.nodes))
    for node in others:
        move_node(node, 1)
    load.check_progress("after all but one have moved")
    with kill_nodes(load.cluster.nodes):
        pass
    load.check_progress("after the moved validators restart")
    wipe_node(anchor)
    load.check_progress("after the one that did not move is wiped")

    # The announcement of an empty disk must replace the one that its peers have kept.
    first, second, third = others[:3]
    wipe_node(first)
    move_node(first, 2)
    with kill_nodes([second]):
        load.check_progress("after a wiped validator moves again")

    configure_address(second, second.port + PORT_STEP, anchor.address)
    load.cluster.sleep_slots(8)
    load.check_progress("while one announces another's address")
    configure_address(second, second.port)
    with kill_nodes([third]):
        load.check_progress("after an announcement is withdrawn")
