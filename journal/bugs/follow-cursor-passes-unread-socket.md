# The cursor passed lines that were still in a socket

An independent tester of the clients found it with `follow/test_follow_cursor_passes_unread_socket.py`. A consumer on a socket pair, which Node.js gives its child processes, lost nine of ten packages when it exited.

**Cause.** `Delivery` asked the kernel for unread bytes only if standard output was a pipe.

**Fix.** `SIOCOUTQ` of a Unix socket counts memory and not bytes, so `follow` writes a line only to an empty socket, and saves the cursor when it is empty again. A close also empties it, but first sets an error if data was unread, which `follow` checks afterwards.

**Test.** `cursor_stays_before_the_lines_that_a_socket_discards`.

**Cost.** With `--cursor` and a socket, each line waits for the reader of the previous one, in polls of 1 to 50 ms.
