"""A backup of a running validator makes it exclude the packages that were certified during the
copy.

The network is 400,000 slots old, just below the default retention: `network create` runs under
`faketime`, and all other processes have the true clock. `tar` copies five running validators
through a slow pipe, under load. They are restored one at a time, each only after `status` has
dropped the previous one from `incomplete_validators`. In the control, each validator is stopped
while it is copied.
"""

import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, SetupError, require_within, wait_until
from support.load import certify_files, find_read_error, run_load

AGE_SLOTS, SLOT_MS, COPY_SECS = 400_000, 500, 20
METRIC_NAMES = "unsynced_slots", "missing_shards", "unrecoverable_shards", "store_bytes"


def copy_running_validator(validator):
    """Copies in name order, as rsync does, at a rate that takes about COPY_SECS."""
    backup_directory = validator.directory / "backup"
    backup_directory.mkdir()
    byte_count = sum(path.stat().st_size for path in validator.data_directory.glob("sections/*"))
    reader = subprocess.Popen(
        ["tar", "--sort=name", "-cf", "-", "-C", validator.data_directory, "."],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    writer = subprocess.Popen(["tar", "-xf", "-", "-C", backup_directory], stdin=subprocess.PIPE)
    with reader, writer:
        while chunk := reader.stdout.read(16_384):
            writer.stdin.write(chunk)
            time.sleep(COPY_SECS * len(chunk) / byte_count)


def test_live_backup_excludes_packages(cluster):
    cluster.create_network(
        slot_ms=SLOT_MS,
        epoch_slots=10,
        rotation_slots=5,
        horizon_epochs=2,
        age_secs=AGE_SLOTS * SLOT_MS // 1000,
    )
    # The first record has ended, so no validator is ready without the authority.
    cluster.start_authority()
    cluster.start_nodes(cluster.nodes)

    def are_all_complete():
        return all(map(cluster.is_reported_complete, range(6)))

    require_within(are_all_complete, 90, "every validator is complete")
    certify_files(cluster, 4, byte_count=1_000_000)
    restored_validators = cluster.nodes[:5]
    if IS_CONTROL:
        for validator in restored_validators:
            validator.stop(signal.SIGTERM)
            shutil.copytree(validator.data_directory, validator.directory / "backup")
            validator.start()
            cluster.wait_until_ready(cluster.nodes)
    with run_load(cluster) as packages, ThreadPoolExecutor(5) as pool:
        if IS_CONTROL:
            time.sleep(COPY_SECS)
        else:
            list(pool.map(copy_running_validator, restored_validators))
    if not packages or any(find_read_error(cluster, each, is_by_hash=True) for each in packages):
        raise SetupError("a package is unreadable before any restore")

    for index, validator in enumerate(restored_validators):
        validator.stop(signal.SIGTERM)
        shutil.rmtree(validator.data_directory)
        shutil.copytree(validator.directory / "backup", validator.data_directory)
        validator.start()
        if not wait_until(lambda: cluster.is_reported_complete(index), 45):
            print(f"validator {index} stays in incomplete_validators, so maintenance stops")
            return
        cluster.sleep_slots(6)
        status = cluster.get_status()
        print(
            f"validator {index} restored: incomplete_validators={status['incomplete_validators']} fewest_holders={status['fewest_holders']} {validator.get_metrics(*METRIC_NAMES)}"
        )
    print(f"validator 5, never restored: {cluster.nodes[5].get_metrics(*METRIC_NAMES)}")

    listing = str([cluster.run_client("list", "--core", core).fields for core in (0, 1)])
    unlisted_count = sum(each.fields["package_hash"] not in listing for each in packages)
    with ThreadPoolExecutor(16) as pool:
        hash_errors = pool.map(lambda each: find_read_error(cluster, each, 10, True), packages)
        hash_errors = list(filter(None, hash_errors))
        errors = list(
            filter(None, pool.map(lambda each: find_read_error(cluster, each, 10), packages))
        )
    print(f"fetch --package: {len(hash_errors)} failures {hash_errors[:1]}")
    print(f"fetch --receipt: {len(errors)} failures {errors[:1]}")
    summary = f"of {len(packages)} certified packages, {len(errors)} cannot be rebuilt and `list` omits {unlisted_count}"
    assert not errors and not hash_errors and not unlisted_count, summary
