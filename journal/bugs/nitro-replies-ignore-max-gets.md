# Unsent Nitro replies do not count towards `--max-gets`

An independent tester of the connectors found it (A14). Thirty unread replies took 534 MiB with `--max-gets 2`.

**Cause.** The permit belonged to the input, which was dropped once it was encoded.

**Fix.** The permit moves to the encoded reply. A reply also repeats its request's `id`, which could have 25 MB and had no permit either, so an `id` above 256 bytes is refused.

**Cost.** A slow Nitro node gets the error of `--max-gets` sooner. One reply is up to 2.7 times its input, with the preimages.

**Tests.** `unread_reply_counts_towards_max_gets`, and `gateway/test_nitro_replies_ignore_max_gets.py`.
