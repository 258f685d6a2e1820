"""Six validators listen on IPv4. The desired state has their DNS names, which also have AAAA
records. The authority's name server fails A queries with SERVFAIL for 15 s, and then answers
correctly.

Three horizons later, the schedule must have the IPv4 addresses, and receipts must continue after a
restart. In the control the name server fails AAAA queries too.
"""

import asyncio
import signal
import struct
import time
from contextlib import suppress
from functools import partial

from coreguard_7ca1b54f import Client, UnavailableError

from support import IS_CONTROL, wait_until
from support.name_server import NameServer, assign_names

A_TYPE, AAAA_TYPE = 1, 28
SERVFAIL_FLAGS = 0x8182
EPOCH_SECS, HORIZON_EPOCHS = 5, 6


class FailingNameServer(NameServer):
    failing_types = ()

    def build_reply(self, query):
        question = query[12 : query.index(0, 12) + 5]
        if int.from_bytes(question[-4:-2], "big") not in self.failing_types:
            return super().build_reply(query)
        return query[:2] + struct.pack("!5H", SERVFAIL_FLAGS, 1, 0, 0, 0) + question


async def fetch_scheduled_addresses(cluster):
    async with Client(cluster.load_network()) as client:
        # The client keeps the records that it has fetched before a failure.
        with suppress(UnavailableError):
            await client.fetch_schedule()
        validators = client.network.records[-1].roster.validators
    return {str(each.address.ipv4_mapped or each.address) for each in validators}


def test_failed_a_query_moves_schedule_to_ipv6(cluster):
    name_server = FailingNameServer("127.0.0.53", {})
    cluster.create_network(
        rotation_slots=5,
        slot_ms=500,
        epoch_slots=2 * EPOCH_SECS,
        horizon_epochs=HORIZON_EPOCHS,
        prepare_nodes=partial(assign_names, cluster, name_server, ["127.0.0.1", "::1"]),
    )
    cluster.start_network()
    cluster.publish_file("block").require_success()

    name_server.failing_types = (A_TYPE, AAAA_TYPE) if IS_CONTROL else (A_TYPE,)
    time.sleep(3 * EPOCH_SECS)
    name_server.failing_types = ()
    time.sleep(3 * HORIZON_EPOCHS * EPOCH_SECS)

    addresses = asyncio.run(fetch_scheduled_addresses(cluster))
    for node in cluster.nodes:
        node.stop(signal.SIGTERM)
    for node in cluster.nodes:
        node.start()
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes), 30)
    ready_count = sum(node.is_ready() for node in cluster.nodes)
    result = cluster.publish_file("later", timeout_secs=8)
    print(f"submit: exit {result.status}, {result.last_error}")
    summary = f"the last fetched record has {addresses}; ready after a restart: {ready_count} of 6"
    assert addresses == {"127.0.0.1"} and result.status == 0, summary
