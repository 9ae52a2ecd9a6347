"""Celery works between regions, and a planned stop answers the commands that its node has received.

Trigger: Celery workers with `task_acks_late` use the regional address, and the region's two nodes get planned restarts, one at a time.
Cause: a stopping node closes a worker's idle subscriber connection while that worker's BRPOP is still committing. Celery then closes all its
connections, so the popped task reaches nobody. The control omits the restarts. `--valkey` closes all connections of a Valkey instead.
"""

import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import harness

WORKER_COUNT, RESTART_COUNT = 6, 4
APPLICATION = r"""
import itertools, os, time
from celery import Celery

application = Celery(broker=f"redis://127.0.0.1:{os.environ['PORT']}/0")
application.conf.update(task_acks_late=True, task_ignore_result=True)

def append_number(file_name, number):
    with open(file_name, "a") as file:
        file.write(f"{number}\n")

@application.task(name="record_run")
def record_run(number):
    append_number("run", number)

if __name__ == "__main__":
    for number in itertools.takewhile(lambda _: not os.path.exists("stop"), itertools.count()):
        record_run.delay(number)
        append_number("acknowledged", number)
        time.sleep(0.2)
"""


def run_workers(producer_port: int, worker_port: int, restart_node: Callable[[int], None]) -> int:
    with tempfile.TemporaryDirectory() as name, ExitStack() as stack:
        directory, store = Path(name), harness.Client(producer_port)
        (directory / "tasks.py").write_text(APPLICATION)

        def start_program(port: int, *arguments: str) -> subprocess.Popen[bytes]:
            process = subprocess.Popen(["/usr/bin/python3", *arguments], cwd=directory, env={**os.environ, "PORT": str(port), "C_FORCE_ROOT": "1"},
                                       stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            stack.callback(process.wait)
            stack.callback(process.kill)
            return process

        def read_numbers(file_name: str) -> list[str]:
            return (directory / file_name).read_text().split() if (directory / file_name).exists() else []

        workers = [start_program(worker_port, "-m", "celery", "-A", "tasks", "worker", "--pool", "solo", "--without-mingle", "--without-gossip", "-n", f"worker{index}")
                   for index in range(WORKER_COUNT)]
        producer = start_program(producer_port, "tasks.py")
        assert harness.wait_until(lambda: len(read_numbers("run")) > 20, 60), "the workers ran no 20 tasks within 60 s"
        for index in range(RESTART_COUNT):
            restart_node(index)
            time.sleep(6)
        (directory / "stop").touch()
        assert producer.wait(10) == 0
        assert harness.wait_until(lambda: store.retry_command("LLEN", "celery") == 0, 40), "the queue was not empty within 40 s"
        time.sleep(5)
        missing = sorted(set(read_numbers("acknowledged")) - set(read_numbers("run")), key=int)
        unacknowledged_count = store.retry_command("HLEN", "unacked")
        print(f"{sum(worker.poll() is not None for worker in workers)} of {WORKER_COUNT} workers have exited")
        print(f"expected each of {len(read_numbers('acknowledged'))} accepted tasks to have run or to await redelivery; "
              f"got {len(missing)} that never ran {missing}, an empty queue, and {unacknowledged_count} tasks in `unacked`")
        return 1 if len(missing) > unacknowledged_count else 0


def run_case(is_control: bool) -> int:
    if "--valkey" in sys.argv:
        with harness.start_valkey(harness.BASE_PORT) as valkey:
            return run_workers(harness.BASE_PORT, harness.BASE_PORT, lambda _: valkey.send_pipeline([["CLIENT", "KILL", "TYPE", kind] for kind in ("pubsub", "normal")]))
    with harness.start_dev_cluster("--nodes-per-region", "2", "--node-flag=--cache-mib=64") as cluster:
        def restart_node(index: int) -> None:
            if not is_control:
                name = f"frankfurt-{index % 2 + 1}"
                os.kill(cluster.get_pid(name), signal.SIGTERM)
                assert harness.wait_until(lambda: cluster.get_pid(name) == 0, 30)
                cluster.start_fault("kill", name, 0.2)  # The end of this fault starts the stopped node.
                assert harness.wait_until(lambda: cluster.is_ready(name), 30)

        assert cluster.create_client("tokyo").retry_command("SET", "seed", 1) == "OK"
        cluster.pin_shard("default", "tokyo")
        return run_workers(cluster.get_port("tokyo"), int(cluster.read_manifest()["regional_addresses"]["frankfurt"].split(":")[1]), restart_node)


if __name__ == "__main__":
    try:
        sys.exit(run_case("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
