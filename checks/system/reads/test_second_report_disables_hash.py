"""Two of nine validators certify the correct report of a package, and then a false one.

Reads and imports by its package hash must still give the builder's data. In the control, they sign
no second report.
"""

from support import IS_CONTROL
from support.mocks import certify_reports

DATA, FALSE_DATA = b"pay Alice", b"pay Oscar"


def test_second_report_disables_hash(cluster):
    cluster.start(validator_count=9)
    package_hash = certify_reports(cluster, DATA, [DATA] if IS_CONTROL else [DATA, FALSE_DATA])
    cluster.run_client("audit", "--receipt", "first.receipt").require_success()

    failures, import_options = [], ["--import-package", f"{package_hash}:0", "--timeout-secs", 20]
    for name, result in [
        (
            "fetch --package",
            cluster.run_client("fetch", "file", "--package", package_hash, "--output", "output"),
        ),
        (
            "submit --import-package",
            cluster.submit_file(cluster.create_file(100), *import_options, core=1),
        ),
    ]:
        print(f"{name}: exit {result.status} {result.last_error}")
        failures += [name] * (result.status != 0)
    output_path = cluster.directory / "output"
    failures += ["false data"] * (output_path.exists() and output_path.read_bytes() != DATA)
    assert not failures, (
        f"commands that fail for a package with a correct, certified report: {failures}"
    )
