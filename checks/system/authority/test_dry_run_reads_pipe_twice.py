"""`network authority --dry-run` calls a valid desired state invalid if it comes through a pipe. In
the control, the same text is in a file.
"""

from support import BINARY, IS_CONTROL, require


def test_dry_run_reads_pipe_twice(cluster):
    cluster.start()
    text = (cluster.directory / "desired-state.toml").read_text()
    (cluster.directory / "edited.toml").write_text(f'programs = ["publish"]\n{text}')
    source = "edited.toml" if IS_CONTROL else "<(cat edited.toml)"
    options = f"--network network.json --key authority.key --dry-run --desired-state {source}"
    result = cluster.run_process(["bash", "-c", f'"$0" network authority {options}', BINARY])
    if result.status == 0:
        require("remove program" in result.stdout, f"unexpected changes: {result.stdout}")
        print("the dry run printed the changes")
        return
    require("TOML parse error" in result.stderr, f"unexpected failure: {result.last_error}")
    raise AssertionError(f"the dry run exited with {result.status}: {result.last_error}")
