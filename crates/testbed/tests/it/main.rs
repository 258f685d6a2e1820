//! Runs of real validator processes.

#![cfg(test)]

mod command;
mod processes;
mod sabotage;
mod sample;
