# Keys in errors, unexpanded paths and SIGHUP

| Problem | Chosen | Rejected |
|---|---|---|
| Errors of TOML, of the command line and of `open` quote their input, which may be a secret key | Mask every run of 24 or more hexadecimal digits in those errors, when they are constructed. `toml`'s error holds the whole file, and its `Debug` prints it. | Recognizing a key file misses a key in a line with a syntax error. Masking all output would hide the hashes that errors name. Refusing paths that look like keys would refuse files that are named by a hash. |
| `data_directory = "~/data"` created a directory named `~` | Refuse `~` and `$NAME` in every configured path, unless the literal name exists | Expanding it would start a validator that has its data under the literal name on an empty disk. |
| SIGHUP killed each service | Ignore it | A log rotation expects the service to continue, and a handler that stops it would also override `nohup`. |
| Another network's file looked like an outage | The transport counts dials that fail with TLS's `no_application_protocol`, and warns once | The alert is not authenticated, so it changes only messages, and no retry. |

A secret key that is pasted where a public key belongs is a valid value, and is not detected.
