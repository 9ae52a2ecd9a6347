"""New learner backlog floods link.

Trigger: links of 10 Mbit/s, with the correct `link_mbit_s`. A 15 MB shard that takes 3.9 Mbit/s of writes returns to an outdated retained copy in frankfurt.
Result: the pass is paced and harmless. When it ends, the leader sends all entries since its snapshot at once. The link tokyo/frankfurt is blocked for seconds:
writes of an unrelated shard get UNKNOWN or take over a second, and that shard's reader in frankfurt loses its lease. A first copy of a 30 MB shard showed it too.
Control: the same copy and link load, but the writes go to a shard that already has a replica in frankfurt.

Cause: after a catch-up, Raft sends up to `maxInflightBytes` (internal/replication/replica/replica.go) in the replication class, outside the bulk budget and the write window.
The pacing of resync.go applies only to a follower that has been silent (`pauseIfSilent`).
"""

import base64
import json
import os
import sys
import threading
import time
import urllib.request

from harness import REGIONS, start_dev_cluster, wait_until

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


LINK_MBIT_S = 10
VALUE_COUNT, VALUE_BYTES = 1500, 10_000


def run_case():
    with start_dev_cluster(CACHE_FLAG, "--policy", "static") as cluster:
        for shard in "moved", "unrelated", "resident":
            fill_shard(cluster, shard)
            cluster.pin_shard(shard, "tokyo", "singapore", "oregon", "frankfurt")
        cluster.pin_shard("moved", "tokyo", "singapore", "oregon")
        fill_shard(cluster, "moved", VALUE_COUNT, VALUE_BYTES)
        cluster.run_admin("tokyo", "settings", "--link-mbit-s", LINK_MBIT_S)
        for index, region in enumerate(REGIONS):
            for other_region in REGIONS[:index]:
                cluster.start_fault("cap", f"{region}/{other_region}", value=LINK_MBIT_S)
        for index in range(24):
            key = f"{{resident}}{index}" if IS_CONTROL else f"{{moved}}{index}"
            # Both intervals give about two writes per second, with the shard's write latency.
            start_load(cluster, "tokyo", ["SET", key, base64.b64encode(os.urandom(7500)).decode()], 0.24 if IS_CONTROL else 0.39)
            time.sleep(0.021)
        write_latencies_ms = start_load(cluster, "tokyo", ["SET", "{unrelated}other", 1])
        read_latencies_ms = start_load(cluster, "frankfurt", ["GET", "{unrelated}0"])
        time.sleep(8)
        baseline_ms = max(write_latencies_ms)
        write_latencies_ms.clear()
        read_latencies_ms.clear()
        cluster.pin_shard("moved", "tokyo", "singapore", "oregon", "frankfurt")
        if not wait_until(lambda: get_json(cluster, "frankfurt", "/v1/stats")["replica_bytes"] >= VALUE_COUNT * VALUE_BYTES, 120):
            raise TimeoutError("frankfurt had no replica of shard moved within 120 s")
        time.sleep(20)
        remote_read_count = sum(latency_ms > 130 for latency_ms in read_latencies_ms)
        print(f"unrelated shard: expected writes near {baseline_ms:.0f} ms and local reads in frankfurt; got writes of up to {max(write_latencies_ms):.0f} ms "
              f"with retries, and {remote_read_count} remote reads of up to {max(read_latencies_ms):.0f} ms")
        return int(max(write_latencies_ms) > max(1000, 2 * baseline_ms))


if __name__ == "__main__":
    try:
        exit_status = run_case()
    except Exception as error:
        print(f"setup failed: {error!r}")
        exit_status = 2
    sys.exit(exit_status)
