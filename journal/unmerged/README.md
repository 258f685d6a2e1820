Each patch is a fix of known issues that has not passed the whole test suite. Apply it with `git apply --3way`, and then delete it.
