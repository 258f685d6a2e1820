"""A backup of a running validator makes it exclude the packages that were certified during the copy.

The network is 400,000 slots old, just below the default retention: `network create` runs under
`faketime`, and all other processes have the true clock. `tar` copies five running validators
through a slow pipe, under load. They are restored one at a time, each only after `status` has
dropped the previous one from `incomplete_validators`.
With --control, each validator is stopped while it is copied.
"""

import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, SetupError, log_message, poll_until, run_scenario, wait_until

AGE_SLOTS, SLOT_MS, COPY_SECS = 400_000, 500, 20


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


def restore_backups(cluster):
    faketime = ["faketime", "-f", f"-{AGE_SLOTS * SLOT_MS // 1000}"]
    cluster.create_network(command_prefix=faketime, slot_ms=SLOT_MS)
    cluster.start_network()
    are_all_complete = lambda: all(map(cluster.is_reported_complete, range(6)))
    wait_until(are_all_complete, 90, "every validator is complete")
    cluster.submit_files(4, byte_count=1_000_000)
    restored_validators = cluster.validators[:5]
    if IS_CONTROL:
        for validator in restored_validators:
            validator.stop()
            shutil.copytree(validator.data_directory, validator.directory / "backup")
            validator.start()
            cluster.wait_until_ready()
    with cluster.run_load() as packages, ThreadPoolExecutor(5) as pool:
        if IS_CONTROL:
            time.sleep(COPY_SECS)
        else:
            list(pool.map(copy_running_validator, restored_validators))
    if not packages or any(cluster.find_read_error(each, is_by_hash=True) for each in packages):
        raise SetupError("a package is unreadable before any restore")

    for index, validator in enumerate(restored_validators):
        validator.replace_disk(validator.directory / "backup")
        if not poll_until(lambda: cluster.is_reported_complete(index), 45):
            return False, f"validator {index} stays in incomplete_validators, so maintenance stops"
        cluster.sleep_slots(6)
        status = cluster.get_status()
        log_message(
            f"validator {index} restored: incomplete_validators={status['incomplete_validators']} "
            f"fewest_holders={status['fewest_holders']} {validator.get_custody_metrics()}"
        )
    log_message(f"validator 5, never restored: {cluster.validators[5].get_custody_metrics()}")

    listing = str(
        [cluster.run_json("list", *cluster.client_arguments, "--core", core) for core in (0, 1)]
    )
    unlisted_count = sum(each.result["package_hash"] not in listing for each in packages)
    with ThreadPoolExecutor(16) as pool:
        hash_errors = pool.map(lambda each: cluster.find_read_error(each, 10, True), packages)
        hash_errors = list(filter(None, hash_errors))
        errors = list(
            filter(None, pool.map(lambda each: cluster.find_read_error(each, 10), packages))
        )
    log_message(f"fetch --package: {len(hash_errors)} failures {hash_errors[:1]}")
    log_message(f"fetch --receipt: {len(errors)} failures {errors[:1]}")
    summary = (
        f"of {len(packages)} certified packages, {len(errors)} cannot be rebuilt "
        f"and `list` omits {unlisted_count}"
    )
    return bool(errors or hash_errors or unlisted_count), summary


run_scenario(restore_backups)
