"""S3 servers for an archive: MinIO, and mocks."""

import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from . import BASE_PORT, REPOSITORY, require_within, send_http_request

STORE_PORT = BASE_PORT + 192


def start_http_server(port, handle_request):
    """`handle_request(method, path, headers, body)` returns a status, headers and a body."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def send_reply(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, headers, body = handle_request(self.command, self.path, self.headers, body)
            self.send_response(status)
            for name, value in ({"Content-Length": len(body)} | headers).items():
                self.send_header(name, str(value))
            self.end_headers()
            if self.command != "HEAD":
                self.wfile.write(body)

        do_GET = do_HEAD = do_POST = do_PUT = send_reply  # noqa: N815

        def log_message(self, *_):
            pass

    server = ThreadingHTTPServer(("127.0.0.1", port), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def set_s3_environment():
    """Makes every later process use the S3 endpoint at `STORE_PORT`, with test credentials."""
    os.environ.update(
        AWS_ACCESS_KEY_ID="test-access-key",
        AWS_SECRET_ACCESS_KEY="test-secret-key",
        AWS_REGION="us-east-1",
        AWS_ENDPOINT_URL=f"http://127.0.0.1:{STORE_PORT}",
    )


def start_minio(cluster):
    """Serves `s3://bucket` from the returned directory, and calls `set_s3_environment`."""
    path, bucket_path = REPOSITORY / ".minio/bin/minio", cluster.directory / "minio/bucket"
    if not path.exists():
        pytest.skip("needs MinIO, which .ci/run installs")
    bucket_path.mkdir(parents=True)
    set_s3_environment()
    environment = os.environ | {
        "HOME": str(cluster.directory),
        "MINIO_BROWSER": "off",
        "MINIO_ROOT_PASSWORD": os.environ["AWS_SECRET_ACCESS_KEY"],
        "MINIO_ROOT_USER": os.environ["AWS_ACCESS_KEY_ID"],
        "MINIO_UPDATE": "off",
    }
    command = [path, "server", bucket_path.parent, "--address", f"127.0.0.1:{STORE_PORT}"]
    cluster.spawn_process(command, cluster.directory / "minio.log", environment)
    require_within(
        lambda: send_http_request(STORE_PORT, "/minio/health/cluster")[0] == 200, 60, "MinIO is up"
    )
    return bucket_path


def start_memory_store(whole_range_status):
    """Serves S3 from memory. A range that covers a whole object gets `whole_range_status`."""
    objects = {}

    def handle_request(method, path, headers, body):
        metadata = {"ETag": '"0"', "Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT"}
        if method == "PUT":
            objects[path] = body
            return 200, metadata, b""
        if (body := objects.get(path)) is None:
            return 404, {}, b""
        if "Range" not in headers:
            return 200, metadata, body
        first, last = map(int, headers["Range"].removeprefix("bytes=").split("-"))
        if first >= len(body):
            return 416, {}, b""
        part = body[first : last + 1]
        if part == body and whole_range_status == 200:
            return 200, metadata, body
        content_range = f"bytes {first}-{first + len(part) - 1}/{len(body)}"
        return 206, metadata | {"Content-Range": content_range}, part

    start_http_server(STORE_PORT, handle_request)
    set_s3_environment()
