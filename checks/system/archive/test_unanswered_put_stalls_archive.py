"""An S3 store leaves one put unanswered, and serves every other request at once.

The writer must repeat the put. In the control, that put gets status 500 at once.
"""

import threading
import time

from support import BINARY, IS_CONTROL, require, require_within, wait_until
from support.stores import STORE_PORT, set_s3_environment, start_http_server

TIMEOUT_SECS = 150


def start_store():
    """Returns the objects, and an event that makes the next put fail."""
    objects, is_armed, lock = {}, threading.Event(), threading.Lock()

    def handle_request(method, path, headers, body):
        metadata = {"ETag": '"0"', "Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT"}
        if method == "PUT":
            with lock:
                is_faulty = is_armed.is_set()
                is_armed.clear()
            if is_faulty:
                time.sleep(0 if IS_CONTROL else 3600)
                return 500, {}, b""
            objects[path] = body
            return 200, metadata, b""
        if (body := objects.get(path)) is None:
            return 404, {}, b""
        if "Range" not in headers:
            return 200, metadata, body
        first, last = map(int, headers["Range"].removeprefix("bytes=").split("-"))
        part = body[first : last + 1]
        content_range = f"bytes {first}-{first + len(part) - 1}/{len(body)}"
        return 206, metadata | {"Content-Range": content_range}, part

    start_http_server(STORE_PORT, handle_request)
    set_s3_environment()
    return objects, is_armed


def test_unanswered_put_stalls_archive(cluster):
    cluster.start(retention_slots=120)
    objects, is_armed = start_store()
    log_path = cluster.directory / "archive.log"
    command = [BINARY, "archive", "--network", "network.json", "--core", 0]
    cluster.spawn_process([*command, "--store", "s3://bucket"], log_path)

    def count_reports():
        return sum("/reports/" in path for path in list(objects))

    cluster.publish_file("first").require_success()
    require_within(lambda: count_reports() == 1, 30, "the first package is archived")
    cluster.sleep_slots(3)
    is_armed.set()
    for name in ("second", "third"):
        cluster.publish_file(name).require_success()
    is_complete = wait_until(lambda: count_reports() == 3, TIMEOUT_SECS)
    require(not is_armed.is_set(), "the writer has sent no put")
    assert is_complete, (
        f"{count_reports()} of 3 packages are archived after {TIMEOUT_SECS} s, "
        f"and the writer's log is {log_path.read_text()!r}"
    )
