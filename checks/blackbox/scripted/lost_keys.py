"""A script that loses a third of the keys under load, and recovers by the operator guide."""

from ..cluster import start_nodes
from ..package_checks import describe_call
from .load import Load, poll_until

RECOVERY_TIMEOUT_SECS = 120


def recover_from_lost_keys(load: Load) -> None:
    cluster, rng = load.cluster, load.create_rng()
    cluster.sleep_slots(rng.uniform(20, 40))
    lost_nodes = rng.sample(cluster.nodes, load.profile.core_count)
    for node in lost_nodes:
        node.stop()
    cluster.kill_authority()
    successors = {node: cluster.add_node() for node in lost_nodes}
    cluster.final_nodes = [successors.get(node, node) for node in cluster.nodes]
    cluster.write_desired_state(cluster.final_nodes)
    for node, successor in successors.items():
        with (successor.directory / "config.toml").open("a") as config_file:
            config_file.write(f'lost_predecessor = "{node.key}"\n')
    start_nodes(list(successors.values()))
    calls = []

    def run_recovery() -> bool:
        cluster.sleep_slots(4)
        calls.append(
            cluster.run_client_command("network", "recover", *cluster.get_plan_arguments())
        )
        return calls[-1].is_success

    is_recovered = poll_until(run_recovery, RECOVERY_TIMEOUT_SECS)
    load.record_observation("liveness: the recovery ends", is_recovered, describe_call(calls[-1]))
    cluster.start_authority()
    is_whole = poll_until(
        lambda: load.get_status().get("incomplete_validators") == [], RECOVERY_TIMEOUT_SECS
    )
    load.record_observation("liveness: all become complete", is_whole, load.get_status())
    cluster.sleep_slots(2 * load.profile.epoch_slots)
