//! `[tickets]`: what validators submit to each epoch's lottery, and the checks on its delivery.
//!
//! The runner proves every ticket before slot 0 (`plan`). Each validator process hands its tickets
//! to its node and records what the node does (`driver`). Each host then reduces its validators'
//! histories to a [`TicketSummary`] (`summary`), and the merged summaries get verdicts (`checks`).

mod checks;
mod driver;
mod plan;
mod summary;

pub(crate) use self::{
    checks::{check_delivery, check_peak},
    driver::{record_event, submit_tickets},
    plan::{Submission, count_proxied_tickets, prove_submissions},
};
pub use self::{
    driver::TicketEvent,
    plan::SubmissionKind,
    summary::{SlotRate, TicketSummary},
};
