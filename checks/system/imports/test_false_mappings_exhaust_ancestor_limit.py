"""False reports use up the limit of 8 ancestors before the correct report is checked.

A package imports by hash from the end of a chain of four, and from one more parent. Colluders
certify a second report that maps that parent to a false root, and a second report of the parent
with that root. In the control they certify only the correct reports.
"""

from itertools import count

import coreguard_7ca1b54f as old_client

from blackbox.merkle import compute_segments_root
from blackbox.wire import parse_hex
from support import IS_CONTROL
from support.colluders import list_failed_reads, run_colluders, save_receipt

CHAIN_LENGTH = 4


def submit_chain(cluster):
    """Returns the hash and the data of the last package."""
    arguments = []
    for _ in range(CHAIN_LENGTH):
        path = cluster.create_file(100)
        package_hash = cluster.submit_file(path, *arguments, core=1).fields["package_hash"]
        arguments = ["--import-package", f"{package_hash}:0"]
    return parse_hex(package_hash), path.read_bytes()


def sign_report(mocks, slot, data, export, data_by_parent):
    key = old_client.load_key(mocks.cluster.directory / "builder-0.key")
    imports = [old_client.Import(each, 0, True) for each in data_by_parent]
    package = old_client.build_package(
        mocks.network, key, 0, data, imports=imports, anchor_slot=slot
    )
    gas = -(-(len(data) + (1 + len(imports)) * old_client.SEGMENT_SIZE) // 8)
    refinement = old_client.Refinement(len(data).to_bytes(4, "little"), gas, [export])
    segments = {
        parent: old_client.Segment(0, each.ljust(old_client.SEGMENT_SIZE, b"\0"), ())
        for parent, each in data_by_parent.items()
    }
    mappings = {parent: compute_segments_root([each.data]) for parent, each in segments.items()}
    return mocks.sign_guarantee(package, refinement, list(segments.values()), mappings)


def sign_reports(mocks, slot, chain_hash, chain_data):
    """Returns the correct reports of the parent and the importer, and then the false ones."""
    # Mappings are checked in the order of their package hashes.
    for index in count():
        data = f"parent {index}".encode()
        parent = sign_report(mocks, slot, data, data, {})
        if parent.report.package_hash > chain_hash:
            break

    def sign_importer(parent_data):
        data_by_parent = {chain_hash: chain_data, parent.report.package_hash: parent_data}
        return sign_report(mocks, slot, b"block", b"block", data_by_parent)

    importer = sign_importer(data)
    # Candidates are checked in the order of their report hashes.
    for index in count():
        export = f"false parent {index}".encode()
        if (false_importer := sign_importer(export)).report.hash < importer.report.hash:
            break
    return [parent, importer, sign_report(mocks, slot, data, export, {}), false_importer]


def test_false_mappings_exhaust_ancestor_limit(cluster):
    cluster.start(validator_count=9)
    chain_hash, chain_data = submit_chain(cluster)
    with run_colluders(cluster) as (mocks, slot, run_coroutine):
        guarantees = sign_reports(mocks, slot, chain_hash, chain_data)
        for guarantee in guarantees[:2] if IS_CONTROL else guarantees:
            run_coroutine(mocks.distribute_guarantee(guarantee))
            cluster.sleep_slots(2)
        run_coroutine(save_receipt(cluster, guarantees[1]))
    cluster.start_nodes(mocks.nodes)
    cluster.run_client("audit", "--receipt", "correct.receipt").require_success()
    failures = list_failed_reads(cluster, guarantees[1].report)
    assert not failures, f"reads that fail for a package with five ancestors: {failures}"
