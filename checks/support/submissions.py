"""Submissions without retries, which show each refusal."""

import os

from coreguard_7ca1b54f import CoreguardError, build_package, load_key

from blackbox.wire import encode_int


def build_block(cluster, client, builder_index, anchor_slot):
    key = load_key(cluster.directory / f"builder-{builder_index}.key")
    return build_package(client.network, key, 0, os.urandom(100), anchor_slot=anchor_slot)


async def send_package(cluster, client, package):
    """Sends CE 133 to the first guarantor of core 0. Returns the error, or None if admitted."""
    messages = [encode_int(0, 2) + package.encoding, package.extrinsic_data]
    guarantor, *_ = client.network.get_guarantors(0, int(cluster.get_slot())).values()
    try:
        await client._peers.query_validator(
            guarantor, lambda connection, _: connection.send_request(133, messages, 0, 0)
        )
    except CoreguardError as error:
        return error
