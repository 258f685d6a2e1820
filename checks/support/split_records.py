"""Signs records with a new records file, and saves and restores stopped validators' disks."""

import asyncio
import shutil
import signal

import coreguard_7ca1b54f as old_client

from . import require


def run_authority_once(cluster, horizon_epochs, records_name):
    cluster.horizon_epochs = horizon_epochs
    arguments = ["--network", "network.json", "--records", records_name, "--once"]
    return cluster.run_command("network", "authority", *arguments, *cluster.get_plan_arguments())


def sign_records(cluster, horizon_epochs, records_name):
    result = run_authority_once(cluster, horizon_epochs, records_name)
    require(result.status == 0, f"network authority failed: {result.last_error}")


def stop_authority(cluster):
    cluster.authority.kill()
    cluster.authority.wait()


def stop_nodes(nodes):
    for node in nodes:
        node.process.send_signal(signal.SIGTERM)
    for node in nodes:
        node.process.wait(30)


def save_disks(nodes, name):
    for node in nodes:
        shutil.copytree(node.data_directory, node.directory / name)


def restore_disks(nodes, name):
    for node in nodes:
        shutil.rmtree(node.data_directory)
        (node.directory / name).rename(node.data_directory)


def fetch_records(cluster):
    async def fetch_schedule():
        async with old_client.Client(cluster.load_network()) as client:
            await client.fetch_schedule()
            return client.network.records

    return asyncio.run(fetch_schedule())


def split_schedule(cluster, minority_horizon_epochs, majority_horizon_epochs):
    """Leaves all validators stopped, and validator 0 with records that its ledger does not have, as
    after an upgrade."""
    node, *others = cluster.nodes
    stop_authority(cluster)
    stop_nodes(cluster.nodes)
    save_disks(cluster.nodes, "backup")
    cluster.start_nodes(cluster.nodes)
    sign_records(cluster, minority_horizon_epochs, "lost.records")
    cluster.sleep_slots(2)
    stop_nodes(cluster.nodes)
    shutil.copy(node.data_directory / "logs/schedule", node.directory / "backup/logs/schedule")
    restore_disks(cluster.nodes, "backup")
    cluster.start_nodes(others)
    sign_records(cluster, majority_horizon_epochs, "first-host.records")
    stop_nodes(others)
