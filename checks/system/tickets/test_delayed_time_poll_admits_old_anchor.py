"""A guarantor restarts on an empty disk while the network's time is 2 s ahead of all wall clocks.

Once it has connected, packets to it take 2 s for 34 s. It must not sign a package that its earlier
process could have signed. In the control, the delay does not rise.
"""

import asyncio
import shutil
import socket
import threading

import coreguard

from support import IS_CONTROL, require, wait_until

PROXY_PORT_OFFSET = 100
OFFSET_SECS = 2
BASE_DELAY_SECS = 0.08
CRASH_SLOT = 12


class DelayProxy:
    """Relays all UDP traffic of the validators, and delays that to the ports in `delay_secs`."""

    def __init__(self, nodes):
        self.loop, self.delay_secs = asyncio.new_event_loop(), {}
        # By the port that each socket stands in for.
        self.sockets = {}
        for node in nodes:
            self.open_socket(node.port, node.port + PROXY_PORT_OFFSET)
            node.address = f"127.0.0.1:{node.port + PROXY_PORT_OFFSET}"
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def open_socket(self, port, proxy_port):
        self.sockets[port] = socket.socket(type=socket.SOCK_DGRAM)
        self.sockets[port].bind(("127.0.0.1", proxy_port))
        self.loop.add_reader(self.sockets[port], self.relay_datagram, port)

    def relay_datagram(self, port):
        data, (_, source_port) = self.sockets[port].recvfrom(65_536)
        if source_port not in self.sockets:
            self.open_socket(source_port, 0)
        send = self.sockets[source_port].sendto
        self.loop.call_later(self.delay_secs.get(port, 0), send, data, ("127.0.0.1", port))


def restart_with_delay(cluster, proxy, nodes):
    for node in nodes:
        node.stop()
        shutil.rmtree(node.data_directory)
        proxy.delay_secs[node.port] = BASE_DELAY_SECS
        node.start()
    pending_nodes = list(nodes)

    def delay_connected_nodes():
        for node in list(pending_nodes):
            if (node.get_metric("connected_validators") or 0) >= 5:
                proxy.delay_secs[node.port] = BASE_DELAY_SECS if IS_CONTROL else OFFSET_SECS
                pending_nodes.remove(node)
        return not pending_nodes

    wait_until(delay_connected_nodes, 10, 0.005)
    slot = cluster.get_slot() + OFFSET_SECS
    require(slot < CRASH_SLOT + 1, f"they connected in slot {slot:.1f}, expected {CRASH_SLOT}")
    cluster.sleep_slots(34)
    proxy.delay_secs.clear()
    cluster.sleep_slots(9)
    cluster.wait_until_ready(nodes)


async def check_old_anchor(cluster):
    node = cluster.get_guarantors(1, CRASH_SLOT)[0]
    cluster.sleep_until(CRASH_SLOT - OFFSET_SECS + 0.1)
    restart_with_delay(cluster, cluster.proxy, [node])
    network = coreguard.Network.load(cluster.network_path)
    key = coreguard.load_key(cluster.directory / "builder-0.key")
    package = coreguard.build_package(network, key, 1, b"data", anchor_slot=CRASH_SLOT)
    async with coreguard.Client(network) as client:
        await client.sync_clock()
        await client.submit_package(package, timeout_secs=10)
    await asyncio.sleep(1)
    has_signed = package.hash in (node.data_directory / "signing").read_bytes()
    assert not has_signed, f"it signed a package anchored before it lost its log: {has_signed}"


def test_delayed_time_poll_admits_old_anchor(cluster):
    def prepare_nodes(nodes):
        cluster.proxy = DelayProxy(nodes)
        for node in nodes:
            node.set_clock_offset(OFFSET_SECS)

    cluster.start(
        validator_count=9, rotation_slots=100, has_fake_clocks=True, prepare_nodes=prepare_nodes
    )
    for node in cluster.nodes:
        node.set_clock_offset(0)
    asyncio.run(check_old_anchor(cluster))
