# An empty file's root was called never guaranteed

An independent tester of the clients found it with `reads/test_empty_file_root_called_unknown.py`.

**Cause.** All packages without exports have the zero root, which the store does not index. The client described the denials as those of any other key.

**Fix.** The error says that this root selects no package, and names the keys that do. It has no cost.

**Test.** `zero_root_is_not_called_never_guaranteed`.
