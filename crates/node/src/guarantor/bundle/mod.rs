//! Gets a verified bundle to all three guarantors.
//!
//! | Module | Duty |
//! |---|---|
//! | `upload` | Builds the bundle from a builder's upload |
//! | `imports` | Resolves and fetches the imported segments |
//! | `sharing` | Streams the bundle to the co-guarantors, or receives it |
//! | `feed` | Holds a bundle that is forwarded while it arrives |

mod feed;
mod imports;
mod sharing;
mod upload;
