"""A script that replaces validators repeatedly, and authorizes and revokes a builder."""

import random
import shutil
from functools import partial

from ..cluster import Node
from ..receipts import Verifier
from ..run import run_concurrently
from .checks import MAY_STOP_READ, TEMPORARY_KEY_FILE
from .load import Load, poll_until
from .outages import kill_nodes, pause_nodes

# The indices of each generation. Index 0 is replaced twice.
GENERATIONS = ([0, 1], [2, 0])
HANDOVER_TIMEOUT_SECS = 100
MAX_READ_COUNT = 72


def replace_validators(load: Load) -> None:
    cluster, rng = load.cluster, load.create_rng()
    roster = list(cluster.nodes)
    temporary_key = cluster.generate_key(TEMPORARY_KEY_FILE)["ed25519"]
    publish_file = partial(load.builders.publish_file, kill_share=0.2, key_file=TEMPORARY_KEY_FILE)
    generations = [[0]] if load.profile.is_control else GENERATIONS
    with load.repeat_actions((publish_file, 2, 2)):
        for generation, indices in enumerate(generations):
            handovers = {roster[index]: cluster.add_node() for index in indices}
            roster = [handovers.get(node, node) for node in roster]
            cluster.further_builder_keys = [temporary_key] if generation % 2 == 0 else []
            cluster.write_desired_state(roster)
            for successor in handovers.values():
                successor.start()
            while handovers:
                if not (predecessor := wait_for_may_stop(load, handovers, rng)):
                    return
                successor = handovers.pop(predecessor)
                check_successor(load, predecessor, successor, rng)


def wait_for_may_stop(load: Load, handovers: dict[Node, Node], rng: random.Random) -> Node | None:
    """Kills successors at random meanwhile, so that they miss pushes and restart their copy."""
    released: list[Node] = []

    def find_released() -> list[Node]:
        if rng.random() < 0.06:
            with kill_nodes([rng.choice(list(handovers.values()))]):
                load.cluster.sleep_slots(rng.uniform(0, 5))
        peers = load.get_status().get("replaced_may_stop", [])
        released.extend(node for node in handovers if any(node.address in peer for peer in peers))
        return released

    is_released = poll_until(find_released, HANDOVER_TIMEOUT_SECS)
    name = "liveness: status releases each replaced validator"
    load.record_observation(name, is_released, load.get_status() if not is_released else "")
    return released[0] if released else None


def check_successor(load: Load, predecessor: Node, successor: Node, rng: random.Random) -> None:
    """Leaves the successor and R - 1 original validators, so that repair cannot hide a loss."""
    cluster, history = load.cluster, load.cluster.history
    witnesses = cluster.nodes[1 - load.profile.recovery_threshold :]
    predecessor.stop()
    shutil.rmtree(predecessor.data_directory)
    others = [node for node in cluster.list_all_nodes() if node not in (successor, *witnesses)]
    with pause_nodes(others):
        with kill_nodes([successor]):
            if load.profile.is_control:
                shutil.rmtree(successor.data_directory / "sections")
                shutil.rmtree(successor.data_directory / "index")
        verifier = Verifier(load.profile, history.network_id, history.network_json)
        keys = {node.key for node in (predecessor, *witnesses)}
        works = [
            work
            for work in load.builders.find_certified()
            if keys <= set(verifier.verify_receipt(bytes.fromhex(work.receipt or "")).assurer_keys)
        ]
        # The predecessor's last packages, and a sample of the earlier ones.
        count = MAX_READ_COUNT // 2
        works = works[-count:] + rng.sample(works[:-count], min(count, len(works[:-count])))
        load.record_observation(MAY_STOP_READ, bool(works), "no package needs the successor")
        fetch_file = load.builders.fetch_by_receipt
        run_concurrently(
            [partial(fetch_file, work, MAY_STOP_READ) for work in works], MAX_READ_COUNT
        )
