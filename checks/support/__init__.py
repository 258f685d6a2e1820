"""Settings and functions that all system tests use. docs/testing.md describes the variables."""

import http.client
import os
import subprocess
import time
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
TARGET_DIRECTORY = REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target")
BINARY = Path(os.environ.get("COREGUARD_BINARY", TARGET_DIRECTORY / "release/coreguard")).resolve()
IS_CONTROL = os.environ.get("CONTROL") == "1"
# Each test has a network namespace of its own. Clients' ports start at 32,768.
BASE_PORT = 27_000


class SetupError(Exception):
    """A precondition does not hold. Unlike an `AssertionError`, it is never an expected failure."""


def require(condition, message):
    if not condition:
        raise SetupError(message)


def wait_until(get_value, timeout_secs, interval_secs=0.2):
    """Returns the first true result of `get_value`, or its last result after `timeout_secs`."""
    deadline = time.monotonic() + timeout_secs
    while not (value := get_value()) and time.monotonic() < deadline:
        time.sleep(interval_secs)
    return value


def require_within(get_value, timeout_secs, description, interval_secs=0.2):
    """As `wait_until`, but a timeout is a `SetupError`."""
    value = wait_until(get_value, timeout_secs, interval_secs)
    require(value, f"timeout of {timeout_secs} s while waiting until {description}")
    return value


def run_checked(*command, **options):
    return subprocess.run(list(map(str, command)), check=True, text=True, **options)


def send_http_request(port, path, body=None, timeout_secs=5, headers=None):
    """Returns the status and the body. The status is 0 after a connection error."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_secs)
    try:
        connection.request("GET" if body is None else "POST", path, body, headers or {})
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error).encode()
    finally:
        connection.close()


def build_faketime_environment(**variables):
    """Returns an environment in which libfaketime changes only the wall clock."""
    libraries = list(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    require(libraries, "libfaketime is not installed")
    defaults = {
        "LD_PRELOAD": str(libraries[0]),
        "NO_FAKE_STAT": "1",
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DISABLE_SHM": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }
    return os.environ | defaults | variables


def build_offset_environment(clock_offset_secs):
    """Returns None, which is this process's environment, if `clock_offset_secs` is 0."""
    if clock_offset_secs:
        return build_faketime_environment(FAKETIME=f"{clock_offset_secs:+}")


def get_program_path(name):
    return REPOSITORY / f"programs/blobs/{name}.jam"


def get_release_binary(commit):
    path = TARGET_DIRECTORY / "releases" / commit / "coreguard"
    if not path.exists():
        pytest.skip(f"needs `checks/build-release {commit}`")
    return path
