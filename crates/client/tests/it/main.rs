//! Tests of the client against real nodes in this process, and against scripted guarantors.

mod authority;
mod cluster;
mod discovery;
mod files;
mod reads;
mod rollup;
mod statuses;
mod submit;
mod work;
