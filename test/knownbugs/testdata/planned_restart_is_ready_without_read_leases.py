"""After a restart, /readyz/serving succeeds only once the node's reads are local, or after 30 s (docs/operations/monitoring.md, Probes).

Trigger: the documented restart with SIGTERM of a node that is a reader of shards that another region leads.
Cause: the drain removes the node from each shard's readers, so it is no returning holder, and each summary reports that it gets no lease.
The control ends the same node with SIGKILL. Both keep it down for the same time.
"""

import os
import random
import signal
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

import harness

NODE, SHARD_COUNT, SAMPLE_COUNT, DOWNTIME_SECONDS = "virginia-1", 1500, 60, 0.05
# The shortest round trip from virginia to another region is above 60 ms.
MIN_REMOTE_SECONDS, MAX_REMOTE_SHARE, LEASE_TIMEOUT_SECONDS = 0.05, 0.25, 30
KEYS = [f"{{shard{index}}}key" for index in range(SHARD_COUNT)]


def measure_remote_share(cluster: harness.Cluster) -> float:
    def is_remote(key: str) -> bool:
        client = cluster.create_client(NODE)
        client.send_command("PING")
        return client.measure_ms("GET", key) > MIN_REMOTE_SECONDS * 1000

    with ThreadPoolExecutor(15) as executor:
        return sum(executor.map(is_remote, random.sample(KEYS, SAMPLE_COUNT))) / SAMPLE_COUNT


def run_case(is_control: bool) -> int:
    with harness.start_dev_cluster("--link-mbit-s", "1.2", "--policy", "static-readers") as cluster:
        with ThreadPoolExecutor(64) as executor:
            assert set(executor.map(lambda key: cluster.create_client("oregon").retry_command("SET", key, 1), KEYS)) == {"OK"}
        assert harness.wait_until(lambda: measure_remote_share(cluster) == 0, 70), "the reads did not become local before the restart"
        time.sleep(10)
        if not is_control:
            pid = cluster.get_pid(NODE)
            os.kill(pid, signal.SIGTERM)
            assert harness.wait_until(lambda: cluster.get_pid(NODE) != pid, 25), "the node did not exit within 25 s of SIGTERM"
        cluster.start_fault("kill", NODE, DOWNTIME_SECONDS)
        time.sleep(DOWNTIME_SECONDS)
        start_time = time.monotonic()
        assert harness.wait_until(lambda: harness.send_http(f"127.0.0.1:{cluster.get_port(NODE) + 1}", "/readyz/serving"), 45)
        ready_seconds, remote_share = time.monotonic() - start_time, measure_remote_share(cluster)
        harness.wait_until(lambda: measure_remote_share(cluster) <= 0.05, 40)
        print(f"expected local reads once /readyz/serving succeeds; it succeeded after {ready_seconds:.1f} s with {remote_share:.0%} remote reads, "
              f"and the wait for 95% local reads ended after {time.monotonic() - start_time:.1f} s")
        return 1 if remote_share > MAX_REMOTE_SHARE and ready_seconds < LEASE_TIMEOUT_SECONDS else 0


if __name__ == "__main__":
    try:
        sys.exit(run_case("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
