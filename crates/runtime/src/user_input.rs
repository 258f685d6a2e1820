//! Guards against two mistakes in arguments and configuration files: a secret key in another value's
//! position, and a path that only a shell would expand.

use std::path::{Path, PathBuf};

/// A key has 64 digits, and a damaged one has a run of at least half as many. A `u64` has 20.
const MIN_MASKED_DIGIT_COUNT: usize = 24;

/// Replaces each digit of every long hexadecimal number in `text` by `*`. Use it for an error that
/// quotes input which was not understood, since nothing tells a secret key from a hash.
pub fn mask_secrets(text: &str) -> String {
    let characters = Vec::from_iter(text.chars());
    let runs =
        characters.chunk_by(|left, right| left.is_ascii_hexdigit() && right.is_ascii_hexdigit());
    runs.flat_map(|run| {
        run.iter()
            .map(|&character| if run.len() < MIN_MASKED_DIGIT_COUNT { character } else { '*' })
    })
    .collect()
}

/// Formats the `path` of a file that cannot be read, which may be a key's text and no path.
pub fn format_unreadable_path(path: &Path) -> String {
    let text = path.display().to_string();
    match mask_secrets(&text) {
        masked if masked == text || path.exists() => text,
        masked => {
            format!("{masked} (masked, because it may be a secret key and not a file's path)")
        }
    }
}

/// A path has a component that a shell would have expanded.
#[derive(Debug, thiserror::Error)]
#[error("{0} is not expanded and does not exist; write the full path")]
pub struct UnexpandedPath(String);

/// Fails if `path` starts with `~` or has a component that names a variable, unless that exists in `directory`.
///
/// Expanding it instead would abandon the data that an earlier run has stored under the literal name.
pub fn check_expanded(directory: &Path, path: &Path) -> Result<(), UnexpandedPath> {
    let mut prefix = PathBuf::from(directory);
    for (index, component) in path.iter().enumerate() {
        prefix.push(component);
        let name = component.to_string_lossy();
        let is_expandable =
            index == 0 && name.starts_with('~') || name.starts_with('$') || name.contains("${");
        if is_expandable && !prefix.exists() {
            return Err(UnexpandedPath(mask_secrets(&name)));
        }
    }
    Ok(())
}
