"""One object that the store cannot read stops all copying, and `--verify` does not replace it."""

from support import IS_CONTROL
from support.stores import start_minio

ARCHIVE = ["archive", "--core", 0, "--store", "s3://bucket", "--once"]


def test_unreadable_object_stops_archive(cluster):
    def certify_file(name):
        cluster.publish_file(name).require_success()
        proof = ["proof", "--receipt", f"{name}.receipt", "--output", f"{name}.proof"]
        cluster.run_client(*proof).require_success()
        cluster.sleep_slots(2)

    bucket_path = start_minio(cluster)
    cluster.start()
    certify_file("first")
    cluster.run_client(*ARCHIVE).require_success()

    # MinIO keeps a small object at the end of this file, with a checksum. It fails every read of a
    # damaged one, as a file system does for a bad sector, and accepts its replacement.
    [path] = bucket_path.glob("*/cores/0/events/0/0/xl.meta")
    contents = bytearray(path.read_bytes())
    contents[-100] ^= not IS_CONTROL
    path.write_bytes(contents)

    certify_file("second")
    results = [cluster.run_client(*ARCHIVE), cluster.run_client(*ARCHIVE, "--verify")]
    report_count = len(list(bucket_path.glob("*/reports/*/*")))
    assert (report_count, results[1].status) == (2, 0), (
        f"the store has {report_count} of 2 retained packages after a run without and one with "
        f"--verify, which gave {[(each.status, each.last_error) for each in results]}"
    )
