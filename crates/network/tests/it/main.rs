//! Integration tests of the transport.

mod sockets;
