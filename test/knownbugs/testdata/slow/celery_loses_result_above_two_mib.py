"""Celery works in the shard `default`.

Trigger: a task returns 2.2 MB, which is about half of the limit of a value. No fault is needed.
Cause: Celery sends the result twice in one block, with SETEX and with PUBLISH, and a block is limited to 4 MiB. Its report of that failure quotes
the command, and is refused too. The control returns 1.9 MB. `--valkey` runs the trigger on Valkey.
"""

import os
import signal
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

import harness

APPLICATION = r"""
import os, sys, time
from celery import Celery

url = f"redis://127.0.0.1:{os.environ['PORT']}/0"
application = Celery(broker=url, backend=url)

@application.task(name="render_page")
def render_page(byte_count):
    return "x" * byte_count

if __name__ == "__main__":
    render_page.delay(1).get(timeout=60)
    result = render_page.delay(int(sys.argv[1]))
    deadline = time.monotonic() + 25
    while not result.ready() and time.monotonic() < deadline:
        time.sleep(0.5)
    print(result.state, flush=True)
    os._exit(0)
"""


def run_task(port: int, result_bytes: int) -> int:
    with tempfile.TemporaryDirectory() as directory:
        (Path(directory) / "tasks.py").write_text(APPLICATION)
        environment = {**os.environ, "PORT": str(port), "C_FORCE_ROOT": "1"}
        worker = subprocess.Popen(["/usr/bin/python3", "-m", "celery", "-A", "tasks", "worker", "--concurrency", "1", "--without-mingle", "--without-gossip"],
                                  cwd=directory, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
        try:
            output = subprocess.run(["/usr/bin/python3", "tasks.py", str(result_bytes)], cwd=directory, env=environment,
                                    stdout=subprocess.PIPE, text=True, timeout=110, check=True).stdout
        finally:
            os.killpg(worker.pid, signal.SIGKILL)
            worker.wait()
    print(f"expected the task to reach SUCCESS or FAILURE within 25 s; got {output.strip()}")
    return 0 if output.strip() in ("SUCCESS", "FAILURE") else 1


def run_case(is_control: bool) -> int:
    result_bytes = 1_900_000 if is_control else 2_200_000
    if "--valkey" in sys.argv:
        with harness.start_valkey(harness.BASE_PORT):
            return run_task(harness.BASE_PORT, result_bytes)
    with harness.start_dev_cluster("--node-flag=--cache-mib=64") as cluster:
        assert cluster.create_client("tokyo").retry_command("SET", "seed", 1) == "OK"
        return run_task(cluster.get_port("tokyo"), result_bytes)


if __name__ == "__main__":
    try:
        sys.exit(run_case("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
