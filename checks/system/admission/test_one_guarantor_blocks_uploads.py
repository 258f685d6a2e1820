"""One faulty guarantor keeps the two correct ones from taking a builder's upload.

It is the nearest guarantor, so the builder chooses it as the lead. When it gets a package's header,
it opens six shares of that package (CE 244) to each co-guarantor, sends only empty parts on them,
and refuses the builder. In the next rotation it does the same as a plain client (CE 252). In the
control it only refuses the builder.
"""

import asyncio
import signal
import time
from contextlib import suppress

from blackbox.mock.transport import StreamError
from support import IS_CONTROL, direct_uploads, require
from support.liar import add_delays
from support.mocks import MockGuarantors

FILE_LEN = 3_000_000
STREAM_COUNT = 6
SUBMIT_AND_WATCH, SHARE_PACKAGE = 200, 244
# The core, `ShareRoute::Direct`, and no imports.
SHARE_PLAN = bytes(4)
EMPTY_PART = bytes(4)


class FaultyGuarantor(MockGuarantors):
    def __init__(self, cluster, node, first_slot):
        super().__init__(cluster, [node])
        self.first_slot, self.encodings = first_slot, set()
        self.client_endpoint = direct_uploads.create_client_endpoint(cluster)
        self.handlers = {
            SUBMIT_AND_WATCH: self.serve_lead_upload,
            direct_uploads.SUBMIT_DIRECT: self.serve_second_message,
            SHARE_PACKAGE: self.serve_second_message,
        }

    async def serve_lead_upload(self, stream):
        await self.handle_package((await stream.read_message())[2:])

    async def serve_second_message(self, stream):
        await stream.read_message()
        await self.handle_package(await stream.read_message())

    async def handle_package(self, encoding):
        if encoding not in self.encodings and not IS_CONTROL:
            self.tasks.append(asyncio.create_task(self.occupy_sources(encoding)))
        self.encodings.add(encoding)
        await asyncio.sleep(0.1)

    async def occupy_sources(self, encoding):
        cluster, next_slot = self.cluster, self.first_slot + self.cluster.rotation_slots
        for node in cluster.get_guarantors(0, self.first_slot):
            if node not in self.nodes:
                self.start_streams(self.endpoints[0], node, SHARE_PACKAGE, [SHARE_PLAN, encoding])
        # A guarantor holds a package that arrives less than 500 ms before its rotation.
        await asyncio.sleep(cluster.get_delay_until(next_slot) - 0.4)
        messages = [direct_uploads.encode_direct_header(0, is_split=True), encoding]
        for node in cluster.get_guarantors(0, next_slot):
            self.start_streams(self.client_endpoint, node, direct_uploads.SUBMIT_DIRECT, messages)

    def start_streams(self, endpoint, node, kind, messages):
        async def send_empty_parts():
            with suppress(StreamError):
                stream = await direct_uploads.open_unfinished_stream(
                    endpoint, node.address, kind, messages
                )
                for _ in range(30):
                    await asyncio.sleep(2)
                    stream.write_messages([EMPTY_PART], is_last=False)

        self.tasks += [asyncio.create_task(send_empty_parts()) for _ in range(STREAM_COUNT)]


async def submit_file(cluster, faulty_node, first_slot):
    async with FaultyGuarantor(cluster, faulty_node, first_slot) as mock:
        for node in mock.real_nodes:
            await mock.endpoints[0].connect_address(node.address)
            await mock.client_endpoint.connect_address(node.address)
        await asyncio.sleep(cluster.get_delay_until(first_slot + 1))
        path, start_time = cluster.create_file(FILE_LEN), time.monotonic()
        result = await asyncio.to_thread(cluster.submit_file, path, "--timeout-secs", 60)
        print(f"the submission took {time.monotonic() - start_time:.1f} s")
        require(mock.encodings, "the mock guarantor received no package")
        return result


def test_one_guarantor_blocks_uploads(cluster):
    cluster.start(slot_ms=1500, rotation_slots=10, prepare_nodes=add_delays)
    faulty_node, first_slot = cluster.nodes[-1], cluster.get_next_rotation(3)
    if faulty_node not in cluster.get_guarantors(0, first_slot):
        first_slot += cluster.rotation_slots
    cluster.sleep_until(first_slot - 2)
    faulty_node.stop(signal.SIGTERM)
    result = asyncio.run(submit_file(cluster, faulty_node, first_slot))
    assert result.status == 0, (
        f"the package got no receipt although five of six validators are correct: {result.last_error}"
    )
