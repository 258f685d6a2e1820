"""The fixtures of all system tests, and the expected failures of the README's known issues."""

import multiprocessing
import os
import shutil
import tempfile
from pathlib import Path

import pytest
from _pytest.runner import runtestprotocol

from blackbox.namespaces import enter_namespaces, unmount_directory
from support import BINARY, IS_CONTROL
from support.cluster import Cluster
from support.known_issues import EXPECTED_FAILURE, list_known_issue_paths


def pytest_sessionstart():
    if not BINARY.exists():
        raise pytest.UsageError(f"{BINARY} does not exist: build it, or set COREGUARD_BINARY")


def pytest_collection_modifyitems(items):
    paths = [] if IS_CONTROL else list_known_issue_paths()
    for item in items:
        if item.path in paths and item.originalname == item.path.stem:
            item.add_marker(EXPECTED_FAILURE)


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_protocol(item):
    """Runs each test in a child process, so that its namespaces, threads and sockets end with it.

    pytest-forked cannot serialize the reports of pytest 9.2, and counts a crash as an xfail.
    """
    hook, config = item.ihook, item.config
    receiver, sender = multiprocessing.Pipe(duplex=False)

    def send_reports():
        reports = runtestprotocol(item, log=False)
        sender.send([hook.pytest_report_to_serializable(config=config, report=r) for r in reports])

    def receive_reports():
        return [
            hook.pytest_report_from_serializable(config=config, data=r) for r in receiver.recv()
        ]

    hook.pytest_runtest_logstart(nodeid=item.nodeid, location=item.location)
    process = multiprocessing.get_context("fork").Process(target=send_reports)
    process.start()
    sender.close()
    call = pytest.CallInfo.from_call(receive_reports, "call", reraise=KeyboardInterrupt)
    process.kill()
    process.join()
    for report in (
        [pytest.TestReport.from_item_and_call(item, call)] if call.excinfo else call.result
    ):
        hook.pytest_runtest_logreport(report=report)
    hook.pytest_runtest_logfinish(nodeid=item.nodeid, location=item.location)
    return True


@pytest.fixture
def directory():
    path = Path(tempfile.mkdtemp(prefix="coreguard-"))
    yield path
    if os.environ.get("KEEP_DIRECTORY"):
        print(f"the logs and disks are in {path}")
    else:
        shutil.rmtree(path, ignore_errors=True)


@pytest.fixture
def cluster(directory):
    """A cluster that has not started, in network and mount namespaces of its own."""
    if os.geteuid() != 0:
        pytest.skip("needs root, for network and mount namespaces")
    enter_namespaces()
    cluster = Cluster(directory)
    yield cluster
    cluster.close()
    mount_points = [line.split()[1] for line in Path("/proc/self/mounts").read_text().splitlines()]
    for path in map(Path, reversed(mount_points)):
        if path.is_relative_to(directory):
            unmount_directory(path)
