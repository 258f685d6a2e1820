# A link to an absent file was replaced

An independent tester of the operator's procedures found it, with `follow/test_dangling_link_loses_cursor.py`. `follow --cursor` wrote a regular file in place of the link, so a new deployment printed packages again.

**Cause.** `resolve_target` used the link's own path whenever `canonicalize` failed.

**Fix.** It follows such links, for every output, journal and records file. Any error other than an absent file is returned.

**Test.** `link_to_an_absent_file_is_followed_and_kept`.

**Cost and limits.** None.
