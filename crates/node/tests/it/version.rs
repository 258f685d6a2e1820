/// During a rolling upgrade, `status` tells validators apart by this version.
#[test]
fn version_differs_from_each_release_with_upgrade_steps() {
    let heading = concat!("# Upgrading from ", env!("CARGO_PKG_VERSION"));
    assert!(!include_str!("../../../../CHANGELOG.md").contains(heading));
}
