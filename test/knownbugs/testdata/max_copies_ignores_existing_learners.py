"""Max copies ignores existing learners.

Trigger: 36 shards of 2 MB are read in all six regions. The operator then sets `--max-copies 3.6`.
Result: the cluster stays at 6.0 times the data, and `status` says healthy. No learner is removed. None is pinned, under repair or small (1 MiB).
With the limit set before the reads, one run reached 4.76, probably because demoted voters stay as learners without an admission.
Control: each shard is read only in its home region.

Cause: `quota.enforce` (internal/replication/staging/quota.go) evicts only copies, and limits only new admissions. Nothing tells a leader that a node's learners exceed
its quota, and `chooseLearners` (internal/placement/planner/learners.go) keeps every lease holder. By the code, learners that were added while small and then grew escape too.
"""

import base64
import json
import os
import sys
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from harness import REGIONS, start_dev_cluster

IS_CONTROL = "--control" in sys.argv
CACHE_FLAG = "--node-flag=--cache-mib=64"


def get_json(cluster, name, path):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return json.load(opener.open(f"http://127.0.0.1:{cluster.get_port(name) + 1}{path}", timeout=15))


def fill_shard(cluster, shard, value_count=1, value_bytes=100, region="tokyo"):
    client, batch_count = cluster.create_client(region), max(1, 1_000_000 // value_bytes)
    for first_index in range(0, value_count, batch_count):
        words = [word for index in range(first_index, min(first_index + batch_count, value_count))
                 for word in (f"{{{shard}}}{index}", base64.b64encode(os.urandom(value_bytes * 3 // 4)).decode())]
        if (reply := client.retry_command("MSET", *words)) != "OK":
            raise RuntimeError(f"MSET in shard {shard} got {reply!r}: expected OK")


def start_load(cluster, region, words, interval_seconds=0.02):
    """Repeat a command in a daemon thread. Return the list that receives the latency of each in milliseconds."""
    latencies_ms, client = [], cluster.create_client(region)

    def send_commands():
        while True:
            latencies_ms.append(client.measure_ms(*words))
            time.sleep(interval_seconds)

    threading.Thread(target=send_commands, daemon=True).start()
    return latencies_ms


SHARDS = [f"shard{index}" for index in range(36)]
MAX_COPIES = 3.6


def run_case():
    with start_dev_cluster(CACHE_FLAG) as cluster:
        def measure_copy_ratio():
            stats = [get_json(cluster, region, "/v1/stats") for region in REGIONS]
            return sum(node["replica_bytes"] + node["retained_bytes"] for node in stats) / (len(SHARDS) * 2e6)

        # Eviction is suspended for twice repair_after after a start.
        cluster.run_admin("tokyo", "settings", "--repair-after", "10s")
        with ThreadPoolExecutor(6) as pool:
            list(pool.map(lambda index: fill_shard(cluster, SHARDS[index], 200, 10_000, REGIONS[index % 6]), range(len(SHARDS))))
        for index, shard in enumerate(SHARDS):
            for region in [REGIONS[index % 6]] if IS_CONTROL else REGIONS:
                start_load(cluster, region, ["STRLEN", f"{{{shard}}}0"], 0.5)
        time.sleep(20)
        cluster.run_admin("tokyo", "settings", "--max-copies", MAX_COPIES)
        time.sleep(50)
        ratio, limit = measure_copy_ratio(), MAX_COPIES + len(REGIONS) / len(SHARDS)
        print(f"expected at most {limit:.2f} times the data, which allows one more shard per node; got {ratio:.2f}")
        return int(ratio > limit)


if __name__ == "__main__":
    try:
        exit_status = run_case()
    except Exception as error:
        print(f"setup failed: {error!r}")
        exit_status = 2
    sys.exit(exit_status)
