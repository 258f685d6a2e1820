"""Packages with any work items, and direct connections to their guarantors."""

import time

from coreguard_7ca1b54f import SEGMENT_SIZE, CoreguardError, Package, load_key
from coreguard_7ca1b54f.codec import encode_blob
from coreguard_7ca1b54f.package import PUBLISH_CODE_HASH, Context, WorkItem
from coreguard_7ca1b54f.transport import Connection

from blackbox.wire import compute_hash, encode_int, encode_list

AUTH_CODE_HASH = compute_hash(b"coreguard/authorizer/builder-key/1")


def build_item(code_hash, extrinsics, export_count=0, gas=300_000_000):
    """Returns a work item and its extrinsic data."""
    specifiers = tuple((compute_hash(each), len(each)) for each in extrinsics)
    return WorkItem(0, code_hash, gas, 0, export_count, b"", (), specifiers), b"".join(extrinsics)


def build_publish_item(data):
    return build_item(PUBLISH_CODE_HASH, [data], export_count=-(-len(data) // SEGMENT_SIZE))


def sign_package(cluster, items, core=0, builder=0):
    """Signs a package of the current slot. Each of `items` is a result of `build_item`."""
    key, network_id = (
        load_key(cluster.directory / f"builder-{builder}.key"),
        cluster.load_network().id,
    )
    context = Context(network_id, int(cluster.get_slot()), bytes(132), ())
    prefix = encode_int(0, 4) + AUTH_CODE_HASH + context.encode()
    suffix = encode_blob(encode_int(core, 2) + key.public_key().public_bytes_raw())
    suffix += encode_list([item.encode() for item, _ in items])
    unsigned_hash = compute_hash(prefix, encode_blob(b""), suffix)
    token = key.sign(b"coreguard_authorization" + network_id + unsigned_hash)
    return Package(core, prefix + encode_blob(token) + suffix, b"".join(data for _, data in items))


async def measure_submission(client, package, timeout_secs=60, **options):
    """Returns the outcome ("receipt" or the exception's name) and the duration in seconds."""
    start, outcome = time.time(), "receipt"
    try:
        await client.submit_package(
            package, timeout_secs=timeout_secs, report_check=False, **options
        )
    except CoreguardError as error:
        outcome = type(error).__name__
    return outcome, round(time.time() - start, 2)


async def dial_guarantors(cluster, core, slot):
    """Connects to each guarantor of `core` under a new random key."""
    network = cluster.load_network()
    validators = network.get_guarantors(core, slot).values()
    return [await Connection.dial(network.id, validator) for validator in validators]


async def fetch_recent_packages(cluster, client, core, first_slot):
    """Returns the encodings of the packages of `core`, newest first. It needs no authorized key."""
    network = cluster.load_network()
    encodings = []
    for listed in reversed(await client.list_packages(core, from_slot=first_slot)):
        guarantee = listed.guarantee
        signer = network.get_guarantors(core, guarantee.slot)[guarantee.signatures[0][0]]
        connection = await Connection.dial(network.id, signer)
        request = guarantee.report.package_hash + guarantee.report.erasure_root
        encodings += await connection.send_request(247, [request], 1, 200 << 10)
        connection.disconnect()
    return encodings
