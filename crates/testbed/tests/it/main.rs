//! Runs of real validator processes.

mod processes;
mod sabotage;
mod command;
