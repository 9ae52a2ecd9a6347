"""A mass expiry does not multiply the latency of small writes.

Trigger: keys expire together while one client repeats an XADD of 150 kB. A second client repeats a small SET.
Cause: backlogGrowth (internal/replication/multiraft/maintenance.go) also adds maintenance entries for permanent data.
The control adds entries of 2 bytes.
"""

import os
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

from harness import ReplyError, start_process_cluster

KEY_COUNT = 600_000


def measure_latencies(client, words, end_time):
    latencies_ms = []
    while (start_time := time.time()) < end_time:
        if isinstance(reply := client.send_command(*words), ReplyError):
            print(reply)
        latencies_ms.append(round((time.time() - start_time) * 1000))
        time.sleep(0.01)
    return sorted(latencies_ms)


def check_promise():
    with start_process_cluster(3) as cluster:
        client = cluster.create_client("tokyo")
        assert client.retry_command("SADD", "{s}source", "member") == 1
        assert client.retry_command("SET", "{other}title", "hello") == "OK"
        expiry_time = time.time() + 45
        for first_index in range(0, KEY_COUNT, 2500):
            commands = [["SET", f"{{s}}k{index}", os.urandom(50).hex(), "PXAT", int(expiry_time * 1000)] for index in range(first_index, first_index + 2500)]
            assert isinstance(client.send_pipeline([["MULTI"], *commands, ["EXEC"]])[-1], list) and time.time() < expiry_time
        time.sleep(max(expiry_time - time.time(), 0))
        requests = [["SET", "{s}title", "hello"], ["SET", "{other}title", "hello"],
                    ["XADD", "{s}stream", "*", "field", os.urandom(1 if "--control" in sys.argv else 75_000).hex()]]
        with ThreadPoolExecutor(len(requests)) as executor:
            results = list(executor.map(lambda words: measure_latencies(cluster.create_client("tokyo"), words, expiry_time + 15), requests))
        for words, latencies_ms in zip(requests, results):
            print(f"{words[:2]}: {len(latencies_ms)} writes, median {latencies_ms[len(latencies_ms) // 2]} ms, slowest {latencies_ms[-10:]}")
        return results[0][-10] < 50, f"expected the tenth slowest SET to take under 50 ms; it took {results[0][-10]} ms"


if __name__ == "__main__":
    try:
        is_kept, summary = check_promise()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
