"""Mock guarantors, which have the keys and addresses of stopped validators."""

import asyncio
import signal

import coreguard_7ca1b54f as old_client
from aioquic.asyncio.server import QuicServer
from coreguard_7ca1b54f.package import verify_package
from coreguard_7ca1b54f.refine import compute_report

from blackbox.merkle import compute_shard_leaf, encode_justification
from blackbox.mock.transport import Connection, Endpoint, StreamError, configure_quic
from blackbox.refine import encode_shard_pairs
from blackbox.wire import SEGMENT_LEN, encode_int, encode_list

NOT_FOUND_REASON = 31


class MockGuarantors:
    """Takes the keys and addresses of two stopped validators, and signs any report with them.

    Use it as `async with MockGuarantors(cluster, nodes)`.
    """

    def __init__(self, cluster, nodes):

        self.cluster, self.nodes = cluster, nodes
        self.network = cluster.load_network()
        self.keys = {
            cluster.nodes.index(node): old_client.load_key(node.key_path) for node in nodes
        }
        self.real_nodes = [node for node in cluster.nodes if node not in nodes]
        # The reply to each request of CE 137.
        self.shards = {}
        # By stream kind.
        self.handlers = {137: self.serve_shard}
        self.endpoints, self.tasks, self.sockets = [], [], []

    async def __aenter__(self):

        alpn, loop = f"jamnp-s/1/{self.network.id[:4].hex()}", asyncio.get_running_loop()
        for node, key in zip(self.nodes, self.keys.values(), strict=False):
            self.endpoints.append(Endpoint(key, alpn, self.accept_stream))
            server = QuicServer(
                configuration=configure_quic(key, [alpn, f"{alpn}/builder"], False),
                create_protocol=lambda quic, **_: Connection(quic, self.accept_stream),
            )
            socket, _ = await loop.create_datagram_endpoint(
                lambda server=server: server, ("127.0.0.1", node.port)
            )
            self.sockets.append(socket)
        return self

    async def __aexit__(self, *_):
        for socket in self.sockets:
            socket.get_protocol().close()

    def accept_stream(self, stream):
        self.tasks.append(asyncio.create_task(self.serve_stream(stream)))

    async def serve_stream(self, stream):

        try:
            [kind] = await stream.read_bytes(1)
            if kind in self.handlers:
                await self.handlers[kind](stream)
        except (StreamError, TimeoutError, EOFError):
            pass
        finally:
            stream.close(NOT_FOUND_REASON)

    async def serve_shard(self, stream):
        if messages := self.shards.get(await stream.read_message()):
            stream.write_messages(messages)

    def sign_guarantee(
        self, package, refinement, imports=(), mappings=None, shard_holders=None, header=None
    ):
        """Signs the report of `refinement`, and serves its shards to `shard_holders` or to all.

        The report copies its fields from `header`, which is that of `package` by default.
        """
        parameters, header = (
            self.network.parameters,
            header or verify_package(self.network, package),
        )
        report = compute_report(parameters, package, header, imports, mappings or {}, [refinement])
        threshold, shard_count = parameters.recovery_threshold, parameters.validator_count
        bundle = package.encoding + package.extrinsic_data + b"".join(each.data for each in imports)
        bundle += b"".join(encode_list(each.proof) for each in imports)
        exports = [export.ljust(SEGMENT_LEN, b"\0") for export in refinement.exports]
        pairs = encode_shard_pairs(threshold, shard_count, bundle, exports)
        leaves = [compute_shard_leaf(threshold, *pair) for pair in pairs]
        for node in shard_holders or self.real_nodes:
            index = parameters.get_shard_index(package.core, self.cluster.nodes.index(node))
            request = report.erasure_root + encode_int(index, 2)
            self.shards[request] = [*pairs[index], encode_justification(leaves, index)]
        signatures = [(i, key.sign(b"jam_guarantee" + report.hash)) for i, key in self.keys.items()]
        return old_client.Guarantee(report, header.anchor_slot, tuple(sorted(signatures)))

    async def distribute_guarantee(self, guarantee):
        """Sends CE 135 to each real validator, which then requests its shard with CE 137."""
        await asyncio.gather(
            *[
                endpoint.send_messages(node.address, 135, [guarantee.encode()])
                for node in self.real_nodes
                for endpoint in self.endpoints
            ],
            return_exceptions=True,
        )


def certify_reports(cluster, data, exports):
    """Two guarantors of core 0 certify one report for each of `exports`, all of one package that
    publishes `data`, and then restart as real nodes. Returns the package hash. The receipt of the
    first report is `first.receipt`."""

    slot = cluster.get_next_rotation(4)
    colluders = cluster.get_guarantors(0, slot)[:2]
    cluster.sleep_until(slot - 4)
    for node in colluders:
        node.stop(signal.SIGTERM)

    async def run_mocks():
        async with MockGuarantors(cluster, colluders) as mocks:
            await asyncio.to_thread(cluster.sleep_until, slot + 0.5)
            key = old_client.load_key(cluster.directory / "builder-0.key")
            package = old_client.build_package(mocks.network, key, 0, data, anchor_slot=slot)
            output, gas = (
                len(data).to_bytes(4, "little"),
                -(-(len(data) + old_client.SEGMENT_SIZE) // 8),
            )
            guarantees = [
                mocks.sign_guarantee(package, old_client.Refinement(output, gas, [each]))
                for each in exports
            ]
            for guarantee in guarantees:
                await mocks.distribute_guarantee(guarantee)
                await asyncio.sleep(3)
            async with old_client.Client(mocks.network) as client:
                return await client.collect_receipt(guarantees[0])

    receipt = asyncio.run(run_mocks())
    (cluster.directory / "first.receipt").write_bytes(receipt.encode())
    cluster.start_nodes(colluders)
    return f"0x{receipt.report.package_hash.hex()}"
