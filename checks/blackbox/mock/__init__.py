"""Colluding mock validators that send well-formed false messages, written from docs/protocol.md."""
