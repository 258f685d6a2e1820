# A bundled Python program was started again for each PVM work item

An independent tester who deployed the clients found it (D27), with `programs/test_frozen_python_program_starts_again.py`.

**Cause.** A worker was `sys.executable` with a script that loads the native module. In a program that PyInstaller has bundled, that is the program itself, which ran up to its `import coreguard`. A host that embeds Python can name its own executable there, or none.

**Fix.** If `sys.executable` is not an interpreter, the worker is the dynamic loader, which preloads the module. The module's constructor takes over before any entry point. The loader's program is `libpython`, or else the executable, because the module needs Python's symbols.

| Option | Verdict |
|---|---|
| Interpret in the calling process | It loses the memory limit. |
| `LD_PRELOAD` with the program's executable | A path with a space cannot be given, and the loader then ignores it and starts the program. |
| The loader for every worker | `--preload` needs glibc 2.30, and an interpreter's workers need nothing. |

**Test.** `test_pvm_worker_needs_no_interpreter_executable` in `python/tests/test_hosts.py` fails without the fix in each of its three cases. The reproduction, which needs PyInstaller, and a module directory with a space passed in one run each.

**Cost.** On an older glibc, a bundled program gets an error for a PVM run, where it was started again.
