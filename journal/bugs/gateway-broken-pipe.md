# The gateway's refusals reached clients as a broken pipe

Found by an independent tester who reproduced earlier notes, with `known/gateway_broken_pipe`.

**How it showed.** A client that wrote its body before reading lost every 403, 413 and 429.

**Cause.** The socket was closed with unread data, so the kernel reset the connection.

**Fix.** After the response, the server discards input for up to 30 s and 128 MiB.

**Test.** `client_that_writes_its_whole_body_first_gets_the_refusal`.

**Cost.** A closed connection can hold its permit for 30 s more.
