"""A flood in other shards does not starve a quiet shard.

Trigger: on links of 3 Mbit/s, configured correctly, eight shards in tokyo get pipelines of four 50 kB values.
The quiet shard's writes from singapore then find no leader. The control sends values of 50 bytes.
"""

import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import ReplyError, start_dev_cluster

LINK_MBIT_S = os.environ.get("LINK_MBIT_S", "3")
VALUE_BYTES = 50 if "--control" in sys.argv else 50_000


def measure_longest_gap(client, duration_seconds, *words):
    """Return the longest time without a successful reply, the success count, the error count and the last error."""
    start = last_success = time.monotonic()
    longest_gap, success_count, error_count, last_error = 0, 0, 0, None
    while time.monotonic() < start + duration_seconds:
        reply = client.send_command(*words)
        longest_gap = max(longest_gap, time.monotonic() - last_success)
        if isinstance(reply, ReplyError):
            last_error, error_count = reply, error_count + 1
        else:
            last_success, success_count = time.monotonic(), success_count + 1
        time.sleep(0.05)
    return round(longest_gap, 1), success_count, error_count, last_error


def probe_regions(cluster, regions, duration_seconds):
    """Print and return the result of measure_longest_gap for SET and GET in each region."""
    with ThreadPoolExecutor(2 * len(regions)) as pool:
        futures = {(region, words[0]): pool.submit(measure_longest_gap, cluster.create_client(region), duration_seconds, *words)
                   for region in regions for words in (["SET", "{acme}other", 1], ["GET", "{acme}title"])}
    results = {key: future.result() for key, future in futures.items()}
    for key, result in results.items():
        print(key, "(longest gap in s, successes, errors, last error):", result)
    return results


def create_shard(cluster):
    if cluster.create_client("tokyo").retry_command("SET", "{acme}title", "hello") != "OK":
        raise RuntimeError("the first SET failed")
    cluster.pin_shard("acme", "tokyo", "singapore", "mumbai")


def send_load(client, key):
    while True:
        client.send_pipeline([["SET", key, os.urandom(VALUE_BYTES // 2).hex()]] * 4)
        time.sleep(0.05)


def run_case():
    with start_dev_cluster("--link-mbit-s", LINK_MBIT_S, "--node-flag=--cache-mib=64") as cluster:
        cluster.run_admin("tokyo", "settings", "--link-mbit-s", LINK_MBIT_S)
        create_shard(cluster)
        cluster.run_admin("tokyo", "shard", "unpin", "acme")
        keys = [f"{{busy{index}}}key" for index in range(8)]
        for key in keys:
            cluster.create_client("tokyo").retry_command("SET", key, 1)
        for key in keys:
            threading.Thread(target=send_load, args=(cluster.create_client("tokyo"), key), daemon=True).start()
        print("expected: no gap above 10 s; got:")
        results = probe_regions(cluster, ["tokyo", "singapore"], 25)
        return 1 if max(result[0] for result in results.values()) > 10 else 0


if __name__ == "__main__":
    try:
        sys.exit(run_case())
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
