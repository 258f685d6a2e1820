"""After temporary read errors of the store, `follow --final --archive` omits intact packages.

For some seconds, S3 answers 403 to reads below the prefix `events/`, as with a wrong bucket
policy. The running writer records the expired history as a gap. The control has no errors.
"""

import json
import os
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from support import BASE_PORT, IS_CONTROL, require, require_within, wait_until

STORE_PORT = BASE_PORT + 192
STORE_URL = "s3://bucket"
FAULT_SECS = 20


def start_store(is_denied):
    """Serves S3 from memory. A read below `events/` gets 403 while `is_denied` is set."""
    objects = {}

    def handle_request(method, path, headers, body):
        metadata = {"ETag": '"0"', "Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT"}
        if method == "PUT":
            objects[path] = body
            return 200, metadata, b""
        if is_denied.is_set() and "/events/" in path:
            return 403, {}, b"<Error><Code>AccessDenied</Code></Error>"
        if (body := objects.get(path)) is None:
            return 404, {}, b""
        first, last = map(int, headers["Range"].removeprefix("bytes=").split("-"))
        if first >= len(body):
            return 416, {}, b""
        part = body[first : last + 1]
        content_range = f"bytes {first}-{first + len(part) - 1}/{len(body)}"
        return 206, metadata | {"Content-Range": content_range}, part

    class Handler(BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def send_reply(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, headers, body = handle_request(self.command, self.path, self.headers, body)
            self.send_response(status)
            for name, value in ({"Content-Length": len(body)} | headers).items():
                self.send_header(name, str(value))
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_PUT = send_reply  # noqa: N815

        def log_message(self, *_):
            pass

    server = ThreadingHTTPServer(("127.0.0.1", STORE_PORT), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    os.environ.update(
        AWS_ACCESS_KEY_ID="test-access-key",
        AWS_SECRET_ACCESS_KEY="test-secret-key",
        AWS_REGION="us-east-1",
        AWS_ENDPOINT_URL=f"http://127.0.0.1:{STORE_PORT}",
    )


def test_read_errors_hide_archived_history(cluster):
    def follow_archive(*options):
        arguments = ["follow", "--final", "--archive", STORE_URL, "--core", 0, *options]
        result = cluster.run_client(*arguments, timeout_secs=8)
        lines = map(json.loads, result.stdout.splitlines())
        return [line["package_hash"] for line in lines if "package_hash" in line], result

    is_denied, log_path = threading.Event(), cluster.directory / "archive.log"
    start_store(is_denied)
    cluster.start(slot_ms=500, retention_slots=30)
    arguments = ["archive", "--network", "network.json", "--core", 0, "--store", STORE_URL]
    writer = cluster.spawn_process([cluster.binary, *arguments], log_path)
    packages = [cluster.publish_file(f"old-{index}").fields for index in range(3)]
    cluster.sleep_until(packages[-1]["retention_end_slot"] + 8)
    require_within(lambda: not cluster.fetch_file("old-2")[0], 30, "they have expired", 1)

    if not IS_CONTROL:
        is_denied.set()
        start_time = time.monotonic()
        wait_until(lambda: "has a gap" in log_path.read_text(), FAULT_SECS)
        is_denied.clear()
        print(f"reads failed for {time.monotonic() - start_time:.0f} s")
    packages.append(cluster.publish_file("new").fields)
    cluster.sleep_slots(20)
    require(writer.poll() is None, "the writer has exited")

    expected = [fields["package_hash"] for fields in packages]
    complete, result = follow_archive("--from-slot", 1)
    require(complete == expected, f"the archive is not intact: {result.stderr}")
    actual, result = follow_archive()
    assert actual == expected or result.status, (
        f"follow printed {len(actual)} of {len(expected)} packages and kept running: "
        f"{result.stderr}; the writer's log ends with {log_path.read_text()[-1500:]}"
    )
