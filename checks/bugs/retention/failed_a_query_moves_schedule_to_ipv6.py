"""Six validators listen on IPv4. The desired state has their DNS names, which also have AAAA records.
The authority's name server fails A queries with SERVFAIL for 15 s, and then answers correctly.

Three horizons later, the schedule must have the IPv4 addresses, and receipts must continue after a
restart. With --control the name server fails AAAA queries too.
"""

import asyncio
import signal
import struct
import sys
import time
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "field"))
from coreguard import Client, Network, UnavailableError
from harness import IS_CONTROL, Cluster, NameServer, poll_until, run_test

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
    async with Client(Network.load(cluster.directory / "network.json")) as client:
        # The client keeps the records that it has fetched before a failure.
        with suppress(UnavailableError):
            await client.fetch_schedule()
        validators = client.network.records[-1].roster.validators
    return {str(each.address.ipv4_mapped or each.address) for each in validators}


def test_failed_queries():
    with Cluster(slot_ms=500, epoch_slots=2 * EPOCH_SECS, horizon_epochs=HORIZON_EPOCHS) as cluster:
        records = {f"validator-{node.index}.test": ["127.0.0.1", "::1"] for node in cluster.nodes}
        name_server = FailingNameServer("127.0.0.53", records)
        cluster.set_name_servers("127.0.0.53")
        for node in cluster.nodes:
            node.address = f"validator-{node.index}.test:{node.port}"
        cluster.start()
        cluster.submit_file("block").parse_json()

        name_server.failing_types = (A_TYPE, AAAA_TYPE) if IS_CONTROL else (A_TYPE,)
        time.sleep(3 * EPOCH_SECS)
        name_server.failing_types = ()
        time.sleep(3 * HORIZON_EPOCHS * EPOCH_SECS)

        addresses = asyncio.run(fetch_scheduled_addresses(cluster))
        for node in cluster.nodes:
            node.stop(signal.SIGTERM)
        for node in cluster.nodes:
            node.start()
        poll_until(lambda: all(node.is_ready() for node in cluster.nodes), 30)
        ready_count = sum(node.is_ready() for node in cluster.nodes)
        result = cluster.submit_file("later", timeout_secs=8)
        print(f"submit: exit {result.exit_code}, {result.get_last_line()}")
        summary = (
            f"the last fetched record has {addresses}; ready after a restart: {ready_count} of 6"
        )
        return addresses != {"127.0.0.1"} or result.exit_code != 0, summary


run_test(test_failed_queries)
