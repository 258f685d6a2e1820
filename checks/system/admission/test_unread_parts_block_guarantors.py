"""A client without an authorized key fills the connections between a core's guarantors.

It repeats five certified packages of 12.6 MB as split uploads (CE 252) to the next group. Each
guarantor forwards the parts to the other two (CE 245), which have no upload that reads them. In
the control, the client omits the short uploads, so that the long ones read the forwarded parts.
"""

import asyncio
import os
import time

from coreguard import Client, CoreguardError, Network, build_package, load_key

from support import IS_CONTROL, direct_uploads, require
from support.direct_uploads import LARGE_FILE_LEN, encode_part, open_admitted_upload

PACKAGE_COUNT = 5
PART_LEN = 64 << 10
SLOT_MS = 4000


async def repeat_package(endpoint, guarantors, encoding):
    """Returns the three uploads, which lack their last part."""
    uploads = [await open_admitted_upload(endpoint, node, encoding, True) for node in guarantors]
    # An upload reads only the first CE 245 stream of each co-guarantor.
    for node in [] if IS_CONTROL else guarantors:
        short_upload = await open_admitted_upload(endpoint, node, encoding, True)
        short_upload.write_messages([encode_part(len(encoding), 1)], is_last=False)
        await asyncio.sleep(0.05)
        short_upload.close()
        await asyncio.sleep(0.05)
    offsets = range(len(encoding), len(encoding) + LARGE_FILE_LEN - 2 * PART_LEN, PART_LEN)
    for upload in uploads:
        upload.write_messages([encode_part(offset, PART_LEN) for offset in offsets], is_last=False)
    for upload in uploads:
        while int.from_bytes((await upload.read_message())[2:], "little") < offsets[-1]:
            pass
    return uploads


async def keep_uploads_open(uploads, first_offset):
    for offset in range(first_offset, first_offset + 20):
        for upload in uploads:
            if upload.is_writable:
                upload.write_messages([encode_part(offset, 1)], is_last=False)
        await asyncio.sleep(4)


async def submit_block(cluster, client):
    key = load_key(cluster.directory / "builder-0.key")
    package = build_package(client.network, key, 0, os.urandom(1000))
    start_time, outcome = time.monotonic(), "receipt"
    try:
        await client.submit_package(package, timeout_secs=60)
    except CoreguardError as error:
        outcome = repr(error)
    return outcome, round(time.monotonic() - start_time, 2)


async def run_scenario(cluster):
    first_slot = cluster.get_next_rotation(3)
    encodings = await direct_uploads.certify_large_packages(cluster, first_slot - 3, PACKAGE_COUNT)
    endpoint = direct_uploads.create_client_endpoint(cluster)
    guarantors, tasks = cluster.get_guarantors(0, first_slot), []
    await asyncio.sleep(cluster.get_delay_until(first_slot))
    for package_index, encoding in enumerate(encodings):
        uploads = await repeat_package(endpoint, guarantors, encoding)
        if package_index < PACKAGE_COUNT - 2:
            # After FIN, a guarantor finishes its CE 245 streams, which then outlast the upload.
            for upload in uploads:
                upload.write_messages([])
            await asyncio.sleep(0.3)
            for upload in uploads:
                quic = upload.connection.quic_connection
                quic.stop_stream(upload.stream_id, 0)
                upload.connection.transmit()
        else:
            tasks.append(asyncio.create_task(keep_uploads_open(uploads, LARGE_FILE_LEN - 100)))
    await asyncio.sleep(1)
    elapsed_slots = cluster.get_slot() - first_slot
    require(elapsed_slots < 7, f"the uploads took {elapsed_slots:.1f} slots")
    print(f"the block is sent in slot {elapsed_slots:.1f} of the rotation")
    async with Client(Network.load(cluster.network_path)) as client:
        return await submit_block(cluster, client)


def test_unread_parts_block_guarantors(cluster):
    cluster.start(slot_ms=SLOT_MS, rotation_slots=10)
    outcome, duration_secs = asyncio.run(run_scenario(cluster))
    print(outcome, duration_secs)
    assert outcome == "receipt" and duration_secs < SLOT_MS / 1000, (
        f"a package of 1,000 bytes ended with {outcome} after {duration_secs} s, with six correct validators and slots of {SLOT_MS} ms"
    )
