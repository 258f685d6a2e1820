"""A read by the segments root of an empty file says that it was never guaranteed."""

from support import IS_CONTROL


def test_empty_file_root_called_unknown(cluster):
    cluster.start()
    root = cluster.submit_file(cluster.create_file(int(IS_CONTROL))).fields["segments_root"]
    result = cluster.run_client("fetch", "file", "--segments-root", root, "--output", "copy")
    assert "never guaranteed" not in result.stderr, (
        f"exit status {result.status} {result.last_error}"
    )
