"""Asks one validator for its own shards."""

import asyncio

from coreguard_7ca1b54f import CoreguardError
from coreguard_7ca1b54f.transport import Connection

from blackbox.wire import encode_int


def list_unserved(cluster, node, reports):
    """Returns those of `reports` whose bundle shard (CE 138) `node` does not serve."""
    network, index = cluster.load_network(), cluster.nodes.index(node)

    async def request_shards():
        connection = await Connection.dial(network.id, network.records[0].roster.validators[index])
        unserved = []
        for report in reports:
            shard_index = network.parameters.get_shard_index(report.core, index)
            request = report.erasure_root + encode_int(shard_index, 2)
            try:
                await connection.send_request(138, [request], 2, 1 << 24)
            except CoreguardError:
                unserved.append(report)
        connection.disconnect()
        return unserved

    return asyncio.run(request_shards())
