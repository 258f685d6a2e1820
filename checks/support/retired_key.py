"""Rotates the authority's key, and signs records with the retired one."""

import os
from dataclasses import replace

import coreguard_7ca1b54f as old_client
from coreguard_7ca1b54f.network import Record

from blackbox.wire import compute_hash

from . import require, wait_until


def rotate_authority_key(cluster):
    """Returns the retired key."""
    keys = cluster.generate_key("authority-2.key", "--next-authority")
    cluster.write_desired_state(
        f'next_authority = "{keys["ed25519"]}"\n'
        f'next_authority_proof = "{keys["next_authority_proof"]}"\n'
    )
    require(wait_until(lambda: cluster.authority.poll() == 0, 30), "the key was not rotated")
    cluster.authority_key = "authority-2.key"
    cluster.start_authority()
    return old_client.load_key(cluster.directory / "authority.key")


def sign_record(network, key, first_epoch, roster):
    record = Record(first_epoch, 1000, os.urandom(32), None, roster)
    message = b"coreguard_schedule" + network.id + compute_hash(record.encode())
    return replace(record, signature=key.sign(message))
