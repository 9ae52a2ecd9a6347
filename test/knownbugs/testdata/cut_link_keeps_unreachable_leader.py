"""Cut link keeps unreachable leader.

Trigger: the link tokyo/frankfurt is cut. Tokyo leads, frankfurt has users, and singapore is a voter that reaches both.
Result: tokyo still leads after 40 s, and frankfurt's reads stay remote (160 to 250 ms) for as long as the link is down, in two cases:
1. `late`: the users arrive after the link was cut.
2. `pinned`: the shard is pinned to tokyo, with frankfurt as a reader. Leadership moves to singapore, and at once back to tokyo, where it stays.
   This case is a race, and does not show in every run.
Control: no pin, and the users arrive before the link is cut.

Cause: `avoidBrokenPaths` (internal/placement/controller/partitions.go) needs the region's demand, but reports (demand/report.go) use only the cut link and are not relayed.
It also considers only regions with a replica. In case 2, a pin overrides `IsHeld`, so the new leader hands back before its subscription is complete, and tokyo's new
subscription has no demand of frankfurt. Under the policy `static` there is no subscription at all, so the leader never moves (seen too).
"""

import base64
import json
import os
import statistics
import sys
import threading
import time
import urllib.request

from harness import start_dev_cluster

IS_CONTROL = "--control" in sys.argv
CACHE_FLAG = "--node-flag=--cache-mib=64"


def get_json(cluster, name, path):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return json.load(opener.open(f"http://127.0.0.1:{cluster.get_port(name) + 1}{path}", timeout=15))


def get_shard(cluster, shard):
    return get_json(cluster, "singapore", f"/v1/shard?name={shard}")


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


SHARDS = ["late", "pinned"]


def run_case():
    with start_dev_cluster(CACHE_FLAG) as cluster:
        for shard in SHARDS:
            fill_shard(cluster, shard)
            start_load(cluster, "tokyo", ["SET", f"{{{shard}}}other", 1], 0.3)
        if not IS_CONTROL:
            cluster.pin_shard("pinned", "tokyo", "singapore", "frankfurt")
        latencies_ms = {shard: start_load(cluster, "frankfurt", ["GET", f"{{{shard}}}0"]) for shard in SHARDS if IS_CONTROL or shard == "pinned"}
        time.sleep(15)
        cluster.start_fault("partition", "tokyo/frankfurt")
        time.sleep(3)
        if not IS_CONTROL:
            latencies_ms["late"] = start_load(cluster, "frankfurt", ["GET", "{late}0"])
        time.sleep(40)
        descriptions = {shard: get_shard(cluster, shard) for shard in SHARDS}
        for shard, description in descriptions.items():
            print(f"shard {shard}: expected a leader other than tokyo; got {description['leader_region']} after {description['last_hour']['handoff_count']} handoffs, "
                  f"and reads of {statistics.median(latencies_ms[shard][-9:]):.0f} ms in frankfurt")
        return int(any(description["leader_region"] == "tokyo" for description in descriptions.values()))


if __name__ == "__main__":
    try:
        exit_status = run_case()
    except Exception as error:
        print(f"setup failed: {error!r}")
        exit_status = 2
    sys.exit(exit_status)
