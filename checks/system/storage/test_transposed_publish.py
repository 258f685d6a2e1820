"""Every client transposes a large file, so that validators store it once instead of twice."""

import asyncio
import base64
import math
import shutil
import signal

import coreguard

from support import (
    BASE_PORT,
    BINARY,
    get_release_binary,
    require_within,
    send_http_request,
    wait_until,
)
from support.releases import upgrade_node, wait_for_next_batch

FILE_BYTES = 3_000_001
GATEWAY_PORT = BASE_PORT + 190
ALL_PROGRAMS = 'programs = ["compute", "publish", "publish-transposed", "pvm"]\n'


def measure_store(node):
    return node.get_metric("store_bytes")


def count_copies(cluster, nodes, publish):
    """Runs `publish`, and returns how often each of `nodes` has stored its part of the file."""
    part_bytes = FILE_BYTES / (len(cluster.nodes) // 3 + 1)
    start_bytes = list(map(measure_store, nodes))

    def measure_copies():
        pairs = zip(nodes, start_bytes, strict=True)
        return [(measure_store(node) - start) / part_bytes for node, start in pairs]

    publish()
    require_within(lambda: min(measure_copies()) > 0.5, 30, "every validator has its shard")
    copies = measure_copies()
    assert all(0 < each % 1 < 0.06 for each in copies), copies
    return list(map(math.floor, copies))


def publish_by_command(cluster, name):
    cluster.publish_file(name, byte_count=FILE_BYTES, timeout_secs=60).require_success()


def check_reads(cluster, name):
    for options in [[], ["--from-shards"]]:
        is_intact, result = cluster.fetch_file(name, "--receipt", f"{name}.receipt", *options)
        assert is_intact, result.last_error
    assert cluster.run_client("audit", "--receipt", f"{name}.receipt").fields["is_valid"]
    cluster.run_client("verify", f"{name}.receipt", "--file", name).require_success()


def test_each_client_stores_a_large_file_once(cluster):
    cluster.start()
    cluster.start_gateway(GATEWAY_PORT, "--key", "builder-0.key", "--core", "0,1")
    key = coreguard.load_key(cluster.directory / "builder-0.key")
    network = coreguard.Network.load(cluster.network_path)

    def create_data():
        return cluster.create_file(FILE_BYTES).read_bytes()

    def publish_by_gateway():
        data = create_data()
        status, commitment = send_http_request(GATEWAY_PORT, "/put", data, timeout_secs=60)
        assert status == 200
        path = f"/get/0x{commitment.hex()}"
        assert send_http_request(GATEWAY_PORT, path, timeout_secs=60) == (200, data)

    async def submit_resumable():
        data = create_data()
        async with coreguard.Client(network) as client:
            with coreguard.Journal(cluster.directory / "python.journal") as journal:
                receipt = await client.submit_resumable(
                    key, 0, data, journal, report_check=client.compute_report
                )
            receipt.report.verify_file(data)
            assert await client.fetch_file(receipt.guarantee) == data

    def publish_by_rpc():
        package = coreguard.build_package(network, key, 1, create_data())
        bundle = base64.b64encode(package.encoding + package.extrinsic_data).decode()
        reply = cluster.nodes[0].call_rpc("submitWorkPackageBundle", 1, bundle, timeout_secs=60)
        assert "error" not in reply, reply

    for publish in [
        lambda: publish_by_command(cluster, "file"),
        publish_by_gateway,
        lambda: asyncio.run(submit_resumable()),
        publish_by_rpc,
    ]:
        assert count_copies(cluster, cluster.nodes, publish) == [1] * 6


def test_transposed_file_counts_once_and_is_repaired_read_and_imported(cluster):
    cluster.start(rollup_settings=f"quota = {{ bytes_per_slot = {FILE_BYTES + 10_000} }}\n")
    publish_by_command(cluster, "file")
    check_reads(cluster, "file")

    # The repaired validators then hold the only shards.
    for node in cluster.nodes[:3]:
        node.stop()
        shutil.rmtree(node.data_directory)
        cluster.start_nodes([node])
        require_within(node.is_whole, 60, "the validator has repaired its shard")
        assert 1 < measure_store(node) / (FILE_BYTES / 3) < 1.06
    for node in cluster.nodes[3:]:
        node.stop()
    assert cluster.fetch_file("file", "--receipt", "file.receipt", "--from-shards")[0]

    # No guarantor has the exports in its cache any more.
    cluster.start_nodes(cluster.nodes[3:])
    cluster.sleep_slots(2)
    root = cluster.run_client("verify", "file.receipt").fields["segments_root"]
    cluster.publish_file("child", "--import", f"{root}:730", core=1).require_success()
    assert cluster.run_client("audit", "--receipt", "child.receipt").fields["is_valid"]


def test_upgraded_network_transposes_once_the_desired_state_names_the_program(cluster):
    release = cluster.binary = get_release_binary("7ca1b54f")
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=4)
    cluster.authority.kill()
    cluster.authority.wait()
    cluster.binary, new_nodes = BINARY, cluster.nodes[1:]
    # The schedule must outlast the upgrade.
    cluster.run_process([release, *cluster.get_authority_arguments()[:-1], 10, "--once"])
    for node in new_nodes:
        upgrade_node(node)
        cluster.wait_until_ready([node])
        wait_for_next_batch(cluster)
    cluster.start_authority()

    def publish_next_file():
        path = cluster.create_file(FILE_BYTES)
        names.append(path.name)
        return count_copies(cluster, cluster.nodes, lambda: publish_by_command(cluster, path.name))

    names = []
    assert publish_next_file() == [2] * 6

    # Until then, the release opens the directory, with its packed entries.
    (cluster.directory / "zeros").write_bytes(bytes(FILE_BYTES))
    count_copies(cluster, cluster.nodes, lambda: publish_by_command(cluster, "zeros"))
    for _ in range(3):
        cluster.submit_file(cluster.create_file(500)).require_success()
    cluster.sleep_slots(2)
    for node in new_nodes[:2]:
        node.stop(signal.SIGTERM)
        node.start(release)
        cluster.wait_until_ready([node])
        metrics = "store_records", "restored_bytes_total", "store_damaged_records"
        assert list(node.get_metrics(*metrics).values()) == [5, 0, 0]
        upgrade_node(node)
        cluster.wait_until_ready([node])
    versions = [(each.data_directory / "identity").read_bytes()[19] for each in new_nodes]
    assert versions == [1] * 5

    cluster.write_desired_state(ALL_PROGRAMS)
    assert wait_until(lambda: publish_next_file() == [2] + [1] * 5, 120, 3)
    # The validator of the release is a guarantor in one of these rotations.
    for _ in range(2):
        cluster.sleep_until(cluster.get_next_rotation())
        assert publish_next_file() == [2] + [1] * 5
        check_reads(cluster, names[-1])

    node.stop(signal.SIGTERM)
    node.start(release)
    assert node.process.wait(30) == 1
    assert "data directory has format version 2" in node.read_log()
    node.start(BINARY)
    require_within(node.is_whole, 60, "the validator is whole")
    assert node.get_metric("restored_bytes_total") == 0
