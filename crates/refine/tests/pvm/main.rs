//! PVM programs. Every case runs on the recompiler, where it is available, and on the interpreter.
#![allow(clippy::unwrap_used)]

mod faults;
mod generator;
mod guests;
mod harness;
mod host_calls;
mod seeded;
#[cfg(target_os = "linux")]
mod workers;
