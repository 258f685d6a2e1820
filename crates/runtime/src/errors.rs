//! Errors as text.

use std::{error::Error, iter::successors};

/// Joins `error` and its sources in one line, without a source that the line already ends with.
pub fn format_error(error: &dyn Error) -> String {
    successors(error.source(), |&cause| cause.source()).fold(error.to_string(), |text, cause| {
        let cause = cause.to_string();
        if text.ends_with(&cause) { text } else { format!("{text}: {cause}") }
    })
}
