"""A black-box check of the promises in docs/guarantees.md. It shares no code with coreguard."""
