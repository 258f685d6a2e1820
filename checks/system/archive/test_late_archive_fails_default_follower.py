"""`follow --final --archive` of two cores fails if the archive was started after packages expired.

In the control, the archive is started before the first package.
"""

import json

from support import IS_CONTROL, require, require_within

ARCHIVE = ["archive", "--network", "network.json", "--core", "0,1", "--store", "store"]


def test_late_archive_fails_default_follower(cluster):
    def start_writer():
        cluster.spawn_process([cluster.binary, *ARCHIVE], cluster.directory / "archive.log")

    cluster.start(slot_ms=500, retention_slots=40)
    if IS_CONTROL:
        start_writer()
    for core in [0, 1]:
        expired = cluster.publish_file(f"expired-{core}", core=core).fields
        cluster.sleep_slots(10)
    cluster.sleep_until(expired["retention_end_slot"] + 8)
    require_within(lambda: not cluster.fetch_file("expired-1")[0], 30, "both have expired", 1)
    if not IS_CONTROL:
        start_writer()
    expected = [cluster.publish_file(f"new-{core}", core=core).fields for core in [0, 1]]
    for fields in expected:
        pattern = f"store/*/reports/{fields['report_hash'][2:4]}/{fields['report_hash'][4:]}"
        require_within(lambda p=pattern: any(cluster.directory.glob(p)), 30, "it is archived")
    cluster.sleep_slots(4)
    arguments = ["follow", "--final", "--archive", "store", "--core", "0,1"]
    result = cluster.run_client(*arguments, timeout_secs=8)
    hashes = [json.loads(line).get("package_hash") for line in result.stdout.splitlines()]
    require(result.status is not None or hashes, f"no output: {result.stderr}")
    assert all(fields["package_hash"] in hashes for fields in expected), (
        f"follow printed {len(hashes)} lines and exited with {result.status}: {result.stderr}"
    )
