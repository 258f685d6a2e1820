//! Runs of real validator processes.

mod command;
