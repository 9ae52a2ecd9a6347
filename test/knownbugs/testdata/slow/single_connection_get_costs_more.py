"""A GET to an idle node takes no more CPU time than in 3fe0432, which this script builds from the repository.

Trigger: one connection sends one GET at a time. Both releases run at once, and take turns.
Cause: the poller passes each request to a worker, which wakes a second thread.
The control compares the present binary with itself.
"""

import os
import statistics
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

import harness

IS_CONTROL = "--control" in sys.argv
KEY, ROUND_COUNT, READ_COUNT, MAX_RATIO = "{acme}key", 9, 3000, 1.15


def build_release(directory):
    archive = subprocess.check_output(["git", "-C", os.environ["SUNKV_SOURCE"], "archive", "3fe0432"])
    subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
    subprocess.run(["go", "build", "-C", directory, "-o", "sunkv", "./cmd/sunkv"], check=True)
    return f"{directory}/sunkv"


def read_cpu_microseconds(pid):
    return sum(int(path.read_text().split()[0]) for path in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1000


def measure_get(cluster, client):
    """Return the CPU microseconds of tokyo's node per GET."""
    pid = cluster.get_pid("tokyo-1")
    start_microseconds = read_cpu_microseconds(pid)
    for _ in range(READ_COUNT):
        reply = client.send_command("GET", KEY)
        assert reply and not isinstance(reply, harness.ReplyError), f"GET returned {reply!r}"
    return (read_cpu_microseconds(pid) - start_microseconds) / READ_COUNT


def run_case():
    flags = ("--no-latency", "--node-flag=--cache-mib=64")
    with tempfile.TemporaryDirectory() as directory, harness.start_dev_cluster(*flags) as present:
        present_client = present.create_client("tokyo")
        harness.BINARY, harness.BASE_PORT = harness.BINARY if IS_CONTROL else build_release(directory), harness.BASE_PORT + 100
        with harness.start_dev_cluster(*flags) as earlier:
            earlier_client = earlier.create_client("tokyo")
            for client in (present_client, earlier_client):
                assert client.retry_command("SET", KEY, "value") == "OK", "the first SET failed"
            rounds = [(measure_get(present, present_client), measure_get(earlier, earlier_client)) for _ in range(ROUND_COUNT)]
    present_cost, earlier_cost = (statistics.median(costs) for costs in zip(*rounds))
    print(f"expected a GET to take at most {MAX_RATIO} times the earlier {earlier_cost:.0f} µs of CPU time, got {present_cost:.0f} µs")
    return 1 if present_cost > MAX_RATIO * earlier_cost else 0


if __name__ == "__main__":
    try:
        sys.exit(run_case())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
