"""The command that starts a PVM worker. The native module takes over any process that loads it."""

import os
import re
import sys
from pathlib import Path

from . import _native

_SCRIPT = (
    "import sys, _imp; _imp.create_dynamic(type(sys.__spec__)('_native', None, origin=sys.argv[1]))"
)


def build_worker_command() -> list[str]:
    """Returns a command that loads the native module, and runs none of the application's code."""
    executable = sys.executable or ""
    is_interpreter = (
        not getattr(sys, "frozen", False)
        and Path(executable).name.startswith("python")
        and os.access(executable, os.X_OK)
    )
    if is_interpreter:
        return [executable, "-I", "-S", "-c", _SCRIPT, _native.__file__]
    try:
        return _build_loader_command()
    except OSError:  # Without /proc, each PVM run fails because it cannot start a worker.
        return []


def _build_loader_command() -> list[str]:
    """Lets the dynamic loader preload the module, for a bundled or embedded interpreter.

    The loader's program is the file that defines Python's symbols. Its entry point never runs.
    """
    mappings = os.fsdecode(Path("/proc/self/maps").read_bytes())
    loader = re.search(r" (/.*/ld-[^/\n]*\.so[.\d]*)( \(deleted\))?$", mappings, re.MULTILINE)
    library = re.search(r" (/.*/libpython3\.\d[^/\n]*?)( \(deleted\))?$", mappings, re.MULTILINE)
    if not loader:
        raise FileNotFoundError("/proc/self/maps names no dynamic loader")
    program = library[1] if library else os.readlink("/proc/self/exe")
    # The loader splits the value of --preload at spaces, so the directory is given separately.
    module = Path(_native.__file__).absolute()
    search_path = ":".join(filter(None, [str(module.parent), os.environ.get("LD_LIBRARY_PATH")]))
    return [loader[1], "--library-path", search_path, "--preload", module.name, program]
