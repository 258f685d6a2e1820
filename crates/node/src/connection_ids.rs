//! Detects the first start after an upgrade from release 0.3.0, whose connection IDs have no tag.

use coreguard_store::StateFiles;

const MARKER_STATE: &str = "tagged-connection-ids";
/// Every run of release 0.3.0 writes it.
const RUNNING_TIME_STATE: &str = "running-time";

/// Records that this run tags its IDs, and returns whether an earlier run did not. An error costs
/// only a later or an unnecessary stateless reset. It blocks on the disk.
pub fn record_tagged_ids(files: &StateFiles) -> bool {
    let is_missing = |name| matches!(files.read_state(name), Ok(None));
    if !is_missing(MARKER_STATE) {
        return false;
    }
    _ = files.write_state(MARKER_STATE, &[1]);
    !is_missing(RUNNING_TIME_STATE)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use coreguard_store::{Identity, OsFileSystem, Store, StoreConfig};

    use super::*;

    #[test]
    fn only_the_first_start_after_an_earlier_release_is_an_upgrade() {
        for has_earlier_run in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let identity = Identity { network_id: [0; 32], validator_key: [0; 32] };
            let config =
                StoreConfig { directory: directory.path().into(), identity, retention_slots: 10 };
            let store = Store::open(Arc::new(OsFileSystem), config).unwrap();
            let save_running_time =
                || store.files().append_state(RUNNING_TIME_STATE, &[0]).unwrap();
            has_earlier_run.then(save_running_time);
            assert_eq!(record_tagged_ids(store.files()), has_earlier_run);
            save_running_time();
            assert!(!record_tagged_ids(store.files()));
        }
    }
}
