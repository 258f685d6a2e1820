"""Reports of two colluding guarantors that state the hash of another package."""

import asyncio
import signal
from dataclasses import dataclass

import coreguard
import coreguard_7ca1b54f as old_client

from .mocks import MockGuarantors


@dataclass(frozen=True)
class PackageWithForgedHash(old_client.Package):
    forged_hash: bytes

    @property
    def hash(self):
        return self.forged_hash


def build_package(cluster, core, data, **options):
    network = cluster.load_network()
    key = old_client.load_key(cluster.directory / "builder-0.key")
    return old_client.build_package(network, key, core, data, **options)


def build_refinement(data, import_count=0):
    """Returns the result of `publish` for `data`, which must fit one segment."""
    gas = -(-(len(data) + (1 + import_count) * old_client.SEGMENT_SIZE) // 8)
    return old_client.Refinement(len(data).to_bytes(4, "little"), gas, [data])


def distribute_report(cluster, slot, package, refinement, **options):
    """Two guarantors of `package.core` sign a report in `slot`, and then restart as real nodes."""
    colluders = cluster.get_guarantors(package.core, slot)[:2]
    cluster.sleep_until(slot - 2)
    for node in colluders:
        node.stop(signal.SIGTERM)

    async def run_mocks():
        async with MockGuarantors(cluster, colluders) as mocks:
            await asyncio.to_thread(cluster.sleep_until, slot + 1)
            await mocks.distribute_guarantee(mocks.sign_guarantee(package, refinement, **options))
            await asyncio.sleep(3)

    asyncio.run(run_mocks())
    cluster.start_nodes(colluders)


def distribute_forged_report(cluster, slot, package_hash, export):
    """Distributes a report of core 0 that has `package_hash`, and the one segment `export`."""
    package = build_package(cluster, 0, export, anchor_slot=slot)
    forged = PackageWithForgedHash(0, package.encoding, package.extrinsic_data, package_hash)
    distribute_report(cluster, slot, forged, build_refinement(export))


def submit_package(cluster, package):
    """Returns "receipt", or the name of the Python client's exception."""

    async def run_client():
        async with coreguard.Client(coreguard.Network.load(cluster.network_path)) as client:
            try:
                await client.submit_package(
                    coreguard.Package(package.core, package.encoding, package.extrinsic_data),
                    timeout_secs=5,
                )
            except coreguard.CoreguardError as error:
                return type(error).__name__
            return "receipt"

    return asyncio.run(run_client())


def check_package(cluster, package):
    """Returns whether `audit` calls `package` valid, and whether a resubmission gets a receipt."""
    audit = cluster.run_client("audit", "--package", f"0x{package.hash.hex()}")
    outcome = submit_package(cluster, package)
    print(f"slot {cluster.get_slot():.0f}: audit exits with {audit.status} {audit.last_error}")
    print(f"  Python submit_package: {outcome}")
    return audit.status == 0 and audit.fields["is_valid"], outcome == "receipt"
