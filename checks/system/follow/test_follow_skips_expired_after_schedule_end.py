"""After the schedule ends, with one validator down, `follow` resumes an expired cursor silently."""

import json

from support import IS_CONTROL, require

RETENTION_SLOTS = 60


def follow_core(cluster, timeout_secs):
    result = cluster.run_client(
        "follow", "--core", 0, "--cursor", "cursor", timeout_secs=timeout_secs
    )
    return result, [json.loads(line)["package_hash"] for line in result.stdout.splitlines()]


def test_follow_skips_expired_after_schedule_end(cluster):
    cluster.start(slot_ms=500, epoch_slots=20, horizon_epochs=4, retention_slots=RETENTION_SLOTS)
    cluster.authority.kill()
    first = cluster.submit_file(cluster.create_file(100)).fields
    require(follow_core(cluster, 3)[1] == [first["package_hash"]], "the first run failed")
    second = cluster.submit_file(cluster.create_file(100)).fields
    end_slot = cluster.get_status()["schedule_end_epoch"] * cluster.epoch_slots
    cluster.sleep_until(end_slot - 10)
    third = cluster.submit_file(cluster.create_file(100)).fields
    cluster.sleep_until(max(end_slot + 5, second["anchor_slot"] + RETENTION_SLOTS + 20))
    if not IS_CONTROL:
        cluster.nodes[0].stop()
    result, hashes = follow_core(cluster, 20)
    if third["package_hash"] in hashes and second["package_hash"] not in hashes:
        raise AssertionError(
            "`follow` printed the third package without the second, and did not fail"
        )
    print(f"`follow` printed {len(hashes)} packages: {result.last_error}")
