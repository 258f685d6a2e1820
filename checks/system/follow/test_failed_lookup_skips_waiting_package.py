"""A follower stops while certified packages wait in its cursor for their quorum. Followers resume
from that cursor 35 slots before the packages expire. During their first polls, they are paused
until that expiry, so their requests fail. Each follower must then have printed the packages or
fail. The followers start in turn, so that the pause interrupts each at another request. In the
control they are not paused.
"""

import dataclasses
import json
import signal
import time

from coreguard_7ca1b54f import Cursor
from coreguard_7ca1b54f.report import Position

from support import BINARY, IS_CONTROL
from support.delay_proxies import DelayProxies
from support.resumed_followers import wait_for_expiry

RETENTION_SLOTS = 80
WINDOW_SLOTS = 8
DELAY_SECS = 0.15
FOLLOWER_COUNT = 20


def start_followers(cluster, prefix, cursor, interval_secs):
    """Returns the process, the log and the cursor file of each follower."""
    followers = []
    for index in range(FOLLOWER_COUNT):
        cursor_path = cluster.directory / f"{prefix}-{index}.cursor"
        cursor_path.write_text(cursor)
        command = [BINARY, "follow", "--network", "network.json", "--core", 0, "--json"]
        log_path = cursor_path.with_suffix(".log")
        process = cluster.spawn_process([*command, "--cursor", cursor_path], log_path)
        followers.append((process, log_path, cursor_path))
        time.sleep(interval_secs)
    return followers


def read_hashes(log_path):
    lines = log_path.read_text().splitlines()
    return [json.loads(line)["package_hash"] for line in lines if '"package_hash"' in line]


def create_waiting_cursor(cluster, fields):
    """Returns the cursor of a follower that has passed the package of `fields`."""
    position = Position(fields["anchor_slot"], bytes.fromhex(fields["report_hash"][2:]))
    cursor = Cursor.create(cluster.load_network(), [0], from_slot=position.anchor_slot + 20)
    return str(dataclasses.replace(cursor, has_advanced=True, undecided={position}))


def test_failed_lookup_skips_waiting_package(cluster):
    proxies = DelayProxies()
    cluster.start(
        rotation_slots=5, retention_slots=RETENTION_SLOTS, prepare_nodes=proxies.prepare_nodes
    )
    fields = cluster.submit_file(cluster.create_file(1_000)).fields
    expiry_slot = fields["anchor_slot"] + WINDOW_SLOTS + RETENTION_SLOTS
    cluster.sleep_until(fields["anchor_slot"] + 35)
    proxies.delay_secs = {node.port: DELAY_SECS for node in cluster.nodes}
    cursor = create_waiting_cursor(cluster, fields)
    cluster.sleep_until(expiry_slot - 32)

    followers = start_followers(cluster, "second", cursor, 0.1)
    for process, _, _ in [] if IS_CONTROL else followers:
        process.send_signal(signal.SIGSTOP)
    cluster.sleep_until(expiry_slot + 1)
    proxies.delay_secs = {}
    wait_for_expiry(cluster, fields["anchor_slot"])
    for process, _, _ in followers:
        process.send_signal(signal.SIGCONT)
    cluster.sleep_slots(2)
    later_hash = cluster.submit_file(cluster.create_file(1_000)).fields["package_hash"]
    cluster.sleep_slots(8)

    skipping_count = 0
    for index, (process, log_path, _) in enumerate(followers):
        printed = [[fields["package_hash"], later_hash].index(x) for x in read_hashes(log_path)]
        print(f"follower {index}: exit status {process.poll()}, packages {printed}")
        skipping_count += process.poll() is None and printed == [1]
    assert skipping_count == 0, (
        f"{skipping_count} of {FOLLOWER_COUNT} followers skipped the package without an error"
    )
