"""A command that has done its work exits with its status, and not with a segmentation fault.

glibc's `pthread_detach` can read the unmapped stack of a thread that is exiting. That race is rare, so this aborts at any such call.
Control: the call is not replaced.
"""

import os
import subprocess

from harness import require_promise, run_command, run_reproducer

DETACH_LIBRARY = "#include <stdlib.h>\nint pthread_detach(unsigned long thread) { abort(); }"


def check(cluster, has_trigger):
    library_path = cluster.directory / "detach.so"
    run_command("cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path, input=DETACH_LIBRARY)
    environment = os.environ | ({"LD_PRELOAD": str(library_path)} if has_trigger else {})
    command = ["muster", "check", cluster.directory / "missing", "--database-url", "invalid"]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=60, check=False)
    require_promise(result.returncode == 1, f"muster check has exited with {result.returncode}: {result.stderr}")


run_reproducer(check)
