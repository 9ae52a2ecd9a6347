"""Starts the workers of celery_tasks at the last address. The application itself uses the first."""
import ctypes
import os
import signal
import subprocess
import sys

from support import FIRST_URL, HASH_TAG, LAST_URL

PR_SET_PDEATHSIG = 1
os.environ.update(SUNKV_URL=FIRST_URL, QUEUE_NAME=HASH_TAG.strip("{}"), C_FORCE_ROOT="1", PYTHONWARNINGS="ignore")


def start_worker(pool, name):
    """Start a worker that ends with this process."""
    command = [sys.executable, "-m", "celery", "--app", "celery_tasks", "worker", "--pool", pool, "--concurrency", "2", "--hostname", name,
               "--without-mingle", "--without-gossip"]
    return subprocess.Popen(command, cwd=os.path.dirname(os.path.abspath(__file__)), env={**os.environ, "SUNKV_URL": LAST_URL}, stdin=subprocess.DEVNULL,
                            stdout=subprocess.DEVNULL, preexec_fn=lambda: ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL))
