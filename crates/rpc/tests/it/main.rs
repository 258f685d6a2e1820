//! Tests of the HTTP port, against six validators on loopback.
#![allow(clippy::unwrap_used)]

mod addresses;
mod clocks;
mod fixture;
mod http;
mod idle;
mod jip2;
mod limits;
mod methods;
mod outcomes;
mod overload;
mod readiness;
mod replacement;
mod statuses;
