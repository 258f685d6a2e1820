"""Builds a correct PVM program as docs/programs.md says, and runs it locally and on a network.

Its `match` takes the first entry of a jump table, and must reverse the payload. In the control, it
takes the fourth entry.
"""

import json
import shutil

import pytest

from support import IS_CONTROL, require

MANIFEST = """
[package]
name = "table"
version = "0.1.0"
edition = "2024"
license = "Apache-2.0"

[package.metadata.jam]
type = "service"
immediate-abort = false

[dependencies]
jam-pvm-common = { version = "=0.1.29", default-features = false, features = ["service", "logging"] }
jam-types = { version = "=0.1.29", default-features = false }
polkavm-derive = "=0.37.0"

[profile.production]
inherits = "release"
lto = true
codegen-units = 1

[workspace]
"""
SOURCE = """
#![no_std]
extern crate alloc;

use jam_pvm_common::{Service, declare_service};
use jam_types::*;

static VERSION: u8 = SELECTED_INDEX;

struct Table;
declare_service!(Table);

impl Service for Table {
    fn refine(_: u16, _: usize, _: u32, payload: WorkPayload, _: WorkPackageHash) -> WorkOutput {
        let mut output = payload.to_vec();
        match unsafe { core::ptr::read_volatile(&VERSION) } % 8 {
            SELECTED_INDEX => output.reverse(),
            1 => output.push(1),
            2 => output.truncate(2),
            OTHER_INDEX => output.clear(),
            4 => output.make_ascii_uppercase(),
            5 => output.rotate_left(1),
            6 => output.fill(3),
            _ => output.dedup(),
        }
        output.into()
    }

    fn accumulate(_: Slot, _: ServiceId, _: usize) -> Option<Hash> {
        None
    }
}
"""


def test_linker_miscompiles_match(cluster):
    if not shutil.which("cargo-jam-build"):
        pytest.skip("needs the tools of `programs/build`, and a run of it")
    selected_index, other_index = ("3", "0") if IS_CONTROL else ("0", "3")
    (cluster.directory / "src").mkdir()
    (cluster.directory / "Cargo.toml").write_text(MANIFEST)
    source = SOURCE.replace("SELECTED_INDEX", selected_index).replace("OTHER_INDEX", other_index)
    (cluster.directory / "src/lib.rs").write_text(source)
    (cluster.directory / "payload").write_text("abcdefgh")
    command = ["env", "CARGO_NET_OFFLINE=true", "cargo", "jam-build", "--out-dir", "."]
    build = cluster.run_process(command, timeout_secs=270)
    require(build.status == 0, f"the build failed: {build.stderr[-500:]}")

    arguments = ["--program", "table.jam", "--payload", "payload"]
    result = cluster.run_command("run", *arguments)
    print(f"run: exit {result.status} {result.last_error}")
    cluster.start()
    result = cluster.submit_file(cluster.create_file(1), *arguments, "--export-count", 0)
    require(result.stdout, f"the package is not certified: {result.last_error}")
    fields = json.loads(result.stdout)
    is_correct = fields["outputs"] == ["0x" + b"hgfedcba".hex()]
    assert is_correct, (
        f"the certified results are {fields['results']}, with outputs {fields['outputs']}"
    )
