# `fetch file --segments-root` returned another package's file

Found by an independent tester of the command line, with `cli/fetch_file_by_root_returns_other_file`.

**How it showed.** Of two files that differed in trailing zeros, or two program inputs with the same exports, the older was returned with exit status 0.

**Cause.** A segments root commits to padded exports, and to neither a file's length nor a program's input. Both were taken from whichever package the lookup chose.

**Fix.** `Client::find_file_guarantee` surveys all packages with the root, and fails with `AmbiguousFile` if two may have different files. Refusing the option altogether would have broken scripts whose roots are unique. `fetch bundle` and `audit` are right as they are: they are about a package, say that they choose one, and print its hash. `fetch segments` returns what the root commits to, and the gateway checks the length and hash in its commitment.

**Test.** `segments_root_selects_a_file_only_if_all_its_packages_have_the_same_one`.

**Cost.** One more survey per read by root. Any builder can make a root ambiguous, after which the file must be read by its package hash.
