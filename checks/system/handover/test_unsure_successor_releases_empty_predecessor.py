"""A predecessor runs without its volume. Of the four other holders of a certified package, one is
down and one names no shards, so the successor is unsure of the report. The predecessor must not
be in `replaced_may_stop` while the successor lacks that shard. In the control it has its volume.
"""

import signal

from support import IS_CONTROL, require, wait_until
from support.liar import run_liar


async def send_malformed_reply(liar, stream, request):
    return [b""]


def test_unsure_successor_releases_empty_predecessor(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=3)
    cluster.nodes[5].stop()
    path = cluster.create_file(100_000)
    require(cluster.submit_file(path).status == 0, "no receipt")
    predecessor, cluster.nodes[0] = cluster.nodes[0], cluster.create_node()
    cluster.write_desired_state()
    is_replaced = wait_until(lambda: cluster.get_status()["replaced_still_needed"], 60, 1)
    require(is_replaced, "the replacement had no effect")
    predecessor.stop(signal.SIGTERM)
    if not IS_CONTROL:
        predecessor.data_directory.rename(predecessor.directory / "detached")
    predecessor.start()
    cluster.nodes[4].stop()
    with run_liar(cluster, cluster.nodes[3], {232: send_malformed_reply}) as liar:
        liar.source_address = cluster.nodes[1].address
        cluster.start_nodes([cluster.nodes[0], cluster.nodes[5]])
        if not wait_until(lambda: cluster.get_status()["replaced_may_stop"], 50, 1):
            print("the predecessor is still needed")
            return
        cluster.sleep_slots(20)
        status = cluster.get_status()
        require(status["replaced_may_stop"], "the predecessor is needed again")
        print(f"may stop; incomplete_validators: {status['incomplete_validators']}")
        predecessor.stop(signal.SIGTERM)

    def fetch_file():
        arguments = ["--receipt", f"{path}.receipt", "--output", "fetched", "--from-shards"]
        return cluster.run_client("fetch", "file", *arguments, timeout_secs=20)

    result = fetch_file()
    if result.status != 0 and not IS_CONTROL:
        predecessor.data_directory.rename(predecessor.directory / "empty")
        (predecessor.directory / "detached").rename(predecessor.data_directory)
        predecessor.start()
        cluster.sleep_slots(6)
        print(f"with the predecessor's volume, fetch exits with {fetch_file().status}")
    assert result.status == 0, f"after the release, fetch gives {result.status} {result.last_error}"
