# The state of clients' streams was not charged

The fixer of the data path found it with `transport/test_client_streams_exceed_buffer_limit.py`, which stalls streams of every public kind and measures resident memory. On e94e9b63, 673 connections with 64 streams of five bytes each took 226 MiB, and nothing but a timeout ended them. Single bytes behind gaps took about 6 MiB per connection, for 0.5 MB of frames.

**Cause.** Only datagrams and messages were charged. A stream also has a task and state, about 7 KB with its share of the connection, and each buffered frame has an entry in quinn.

**Fix.** A client's stream is charged 16 KiB from its acceptance, and each of its frames at least 128 bytes. The first guess of 8 KiB kept every kind within 159 MiB, except CE 226, whose larger handler took 257 MiB. That overestimates small requests, so the estimate is reset whenever all streams of the connection have been read to their end. The end of one stream no longer resets it while quinn still holds streams that have not been accepted.

**Cost.** All clients together can have 8,192 open streams at one validator, instead of 65,536. Beyond that, the connection with the oldest and most streams is closed.

**Test.** The system test allows 128 MiB and 96 MiB of overhead. It takes many minutes, so CI does not run it. It last ran with 8 KiB, on a busy host, where timeouts ended the streams of single bytes before the limit did. CI has `open_streams_count_against_the_buffer_limit`.

**Leads that remain.**

- The allocator keeps freed blocks of 1 MiB or more for the next package. A flood of small messages and then one of CE 211 therefore took 314 MiB of resident memory on e94e9b63, although neither held more than the limit. That is unchanged, and the test restarts the validator for each kind.
- By reading, quinn does not tell how much it buffers, so reads are credited with a sixteenth for packet overhead. A client can hide unread data in that allowance, if it sends 16 times as much that is read. quinn also lets each stream keep 32 KiB of packets allocated for a few bytes. The timeouts of 15 and 30 s bound both.
- quinn sorts a stream's frames again after every few tiny ones in large packets. 64,000 such frames took over a second on a busy host, which was not profiled.
