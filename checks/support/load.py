"""Packages of random bytes, which the command line submits and rebuilds."""

import threading
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

TIMEOUT_SECS = 20


@dataclass
class CertifiedFile:
    """`fields` is the result of `submit`."""

    path: Path
    fields: dict


def certify_file(cluster, byte_count=20_000, core=0, timeout_secs=TIMEOUT_SECS):
    path = cluster.create_file(byte_count)
    result = cluster.publish_file(path, core=core, timeout_secs=timeout_secs)
    return CertifiedFile(path, result.fields)


def certify_files(cluster, file_count, byte_count=20_000):
    cores = (index % cluster.core_count for index in range(file_count))
    return [certify_file(cluster, byte_count, core) for core in cores]


@contextmanager
def run_load(cluster, byte_count=20_000):
    """Submits about one file per slot and core, and yields the growing list of certified ones."""
    files, stop_event = [], threading.Event()

    def submit_repeatedly(core):
        while not stop_event.wait(cluster.slot_ms / 1000):
            path = cluster.create_file(byte_count)
            result = cluster.publish_file(path, core=core, timeout_secs=TIMEOUT_SECS)
            if result.status == 0:
                files.append(CertifiedFile(path, result.fields))

    cores = range(cluster.core_count)
    threads = [threading.Thread(target=submit_repeatedly, args=[core]) for core in cores]
    for thread in threads:
        thread.start()
    try:
        yield files
    finally:
        stop_event.set()
        for thread in threads:
            thread.join()


def find_read_error(cluster, file, timeout_secs=TIMEOUT_SECS, is_by_hash=False):
    """Returns None if `fetch file --from-shards` gives the content, and otherwise the error."""
    selector = ["--from-shards", "--receipt", f"{file.path}.receipt"]
    if is_by_hash:
        selector = ["--from-shards", "--package", file.fields["package_hash"]]
    is_exact, result = cluster.fetch_file(file.path, *selector, timeout_secs=timeout_secs)
    return None if is_exact else f"exit status {result.status}: {result.last_error}"
