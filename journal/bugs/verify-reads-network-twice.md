# `verify --online` read `--network` twice

Found by an independent tester of the command line, with `cli/verify_reads_network_twice`.

**How it showed.** With `--network -` or a pipe, a valid receipt gave exit status 1.

**Cause.** The schedule and the package were fetched by two clients, each of which loaded the file.

**Fix.** `verify` loads the file once, and creates at most one client.

**Test.** `verify_reads_the_network_from_standard_input_once`.

**Cost.** None.
