"""A package that imports by package hash is certified after its `submit` has timed out.

The builder repeats the command once the parent has expired, while the package itself is retained.
Python submits a certified package of the same kind again. Both must get the receipt. In the
control, both resume before the parent expires.
"""

import asyncio
import signal

import coreguard

from support import IS_CONTROL, require, wait_until


async def submit_package(network, package):
    async with coreguard.Client(network) as client:
        try:
            await client.submit_package(package, timeout_secs=10)
        except coreguard.CoreguardError as error:
            return repr(error)


def test_resume_after_parent_expired(cluster):
    cluster.start(slot_ms=500, retention_slots=170)
    parent = cluster.submit_file(cluster.create_file(10_000), core=1).fields
    cluster.sleep_until(parent["retention_end_slot"] - 45)

    network = coreguard.Network.load(cluster.network_path)
    key = coreguard.load_key(cluster.directory / "builder-0.key")
    imports = [coreguard.Import(bytes.fromhex(parent["package_hash"][2:]), 0, is_by_package=True)]
    package = coreguard.build_package(network, key, 1, b"block", imports=imports)
    require(not asyncio.run(submit_package(network, package)), "Python's first submission failed")

    # Two paused assurers delay the certificate past the timeout of the first `submit`.
    slot = cluster.get_next_rotation()
    assurers = [node for node in cluster.nodes if node not in cluster.get_guarantors(0, slot)][:2]
    path, arguments = (
        cluster.create_file(10_000),
        ["--import-package", f"{parent['package_hash']}:0"],
    )
    cluster.sleep_until(slot + 0.2)
    for node in assurers:
        node.process.send_signal(signal.SIGSTOP)
    first = cluster.submit_file(path, *arguments, "--timeout-secs", 3)
    for node in assurers:
        node.process.send_signal(signal.SIGCONT)
    require(first.status == 1, "the first submit did not time out")

    def list_certified():
        packages = cluster.run_client("list", "--core", 0).fields["packages"]
        return [each for each in packages if each["is_certified"]]

    certified = wait_until(list_certified, 10)
    require(certified, "the package was not certified")
    if not IS_CONTROL:
        cluster.sleep_until(parent["retention_end_slot"] + 45)
    second = cluster.submit_file(path, *arguments, "--timeout-secs", 15)
    print(f"submit: exit {second.status} {second.last_error}")
    python_error = asyncio.run(submit_package(network, package))
    print(f"Python submit_package: {python_error or 'receipt'}")
    for package_hash in certified[0]["package_hash"], f"0x{package.hash.hex()}":
        cluster.run_client("receipt", "--package", package_hash).require_success()
    print("`coreguard receipt` still returns a receipt for both packages")
    failures = ["submit"] * (second.status != 0) + ["Python"] * bool(python_error)
    assert not failures, (
        f"clients that get no receipt for their certified, retained package: {failures}"
    )
