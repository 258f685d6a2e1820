"""`replaced_may_stop` lists a validator whose successor was restored from a backup and lacks
shards.

A relay adds ROUND_TRIP_SECS between the two. In the control it adds no delay.
"""

import asyncio
import shutil
import signal
import threading

from support import IS_CONTROL, require, wait_until
from support.small_packages import submit_packages

ROUND_TRIP_SECS = 0.3
# Three pages of a handover check.
PACKAGE_COUNT = 1550
RELAY_PORT_OFFSET = 50


class Receiver(asyncio.DatagramProtocol):
    def __init__(self, handle_datagram):
        self.datagram_received = handle_datagram


class Relay:
    """Forwards the datagrams for each added node, and delays those between two added nodes."""

    def __init__(self):
        self.delay_secs, self.ports, self.loop = 0, set(), asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def add_node(self, node):
        self.ports.add(node.port)
        node.address = f"127.0.0.1:{node.port + RELAY_PORT_OFFSET}"
        asyncio.run_coroutine_threadsafe(self.forward_datagrams(node.port), self.loop)

    async def bind_socket(self, port, handle_datagram):
        endpoint = self.loop.create_datagram_endpoint(
            lambda: Receiver(handle_datagram), ("127.0.0.1", port)
        )
        return (await endpoint)[0]

    async def forward_datagrams(self, port):
        queue, upstreams = asyncio.Queue(), {}
        listener = await self.bind_socket(port + RELAY_PORT_OFFSET, lambda *x: queue.put_nowait(x))

        def send_datagram(socket, data, destination, source):
            if self.delay_secs and source[1] in self.ports:
                self.loop.call_later(self.delay_secs, socket.sendto, data, destination)
            else:
                socket.sendto(data, destination)

        while True:
            data, source = await queue.get()
            if source not in upstreams:
                upstreams[source] = await self.bind_socket(
                    0, lambda reply, _, peer=source: send_datagram(listener, reply, peer, peer)
                )
            send_datagram(upstreams[source], data, ("127.0.0.1", port), source)


def test_stale_may_stop(cluster):
    relay = Relay()

    def prepare_nodes(nodes):
        relay.add_node(nodes[5])
        cluster.write_desired_state()

    cluster.start(
        slot_ms=100,
        epoch_slots=250,
        rotation_slots=50,
        horizon_epochs=1,
        prepare_nodes=prepare_nodes,
    )
    asyncio.run(submit_packages(cluster, PACKAGE_COUNT))
    print(f"{PACKAGE_COUNT} packages are certified in slot {cluster.get_slot():.0f}")
    predecessor = cluster.nodes[5]
    successor = cluster.nodes[5] = cluster.create_node()
    relay.add_node(successor)
    successor.start()
    cluster.write_desired_state()

    def is_copied():
        status = cluster.get_status("--samples", 0)
        return status["replaced_still_needed"] and not status["incomplete_validators"]

    require(wait_until(is_copied, 120), "the successor did not copy the shards")
    successor.stop(signal.SIGTERM)
    shutil.copytree(successor.data_directory, successor.directory / "backup")
    cluster.start_nodes([successor])
    for core in [0, 1]:
        require(cluster.submit_file(cluster.create_file(6_000_000), core=core).fields, "no receipt")
    is_released = wait_until(lambda: cluster.get_status("--samples", 0)["replaced_may_stop"], 80)
    require(is_released, "the handover did not end")
    # It stores new shards for one epoch after its last, and may stop if it has none of them.
    require(not predecessor.get_metric("missing_shards"), "the predecessor lacks shards")

    successor.stop()
    shutil.rmtree(successor.data_directory)
    (successor.directory / "backup").rename(successor.data_directory)
    with open(successor.directory / "config.toml", "a") as config:
        config.write("repair_mbit = 1\n")
    relay.delay_secs = 0 if IS_CONTROL else ROUND_TRIP_SECS / 2
    cluster.start_nodes([successor])
    require(wait_until(lambda: successor.get_metric("missing_shards"), 20), "no loss")
    cluster.sleep_slots(50)
    status = cluster.get_status("--samples", 0)
    missing_count = successor.get_metric("missing_shards")
    require(missing_count and not status["replaced_unreachable"], f"unexpected status: {status}")
    names = ["replaced_may_stop", "replaced_still_needed", "incomplete_validators"]
    fields = {name: status[name] for name in names}
    assert not status["replaced_may_stop"], (
        f"the successor lacks {missing_count:.0f} shards: {fields}"
    )
