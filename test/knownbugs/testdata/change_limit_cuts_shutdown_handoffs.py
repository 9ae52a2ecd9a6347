"""On SIGTERM a node hands off its leases, and other nodes' requests do not fail or wait.

Trigger: a node that leads 600 shards gets SIGTERM, in a cluster with --max-concurrent-changes 4.
Cause: the handoffs of a shutdown wait for the limiter of placement steps, and the drain ends after 15 s whatever is left.
The remaining shards fail over as after a crash. The control uses the default limit of 256.
"""

import os
import signal
import sys
import threading
import time
import traceback

from harness import REGIONS, ReplyError, start_dev_cluster, wait_until

IS_CONTROL = "--control" in sys.argv


SHARD_COUNT = 600
THREAD_COUNT = 24


def check_promise():
    with start_dev_cluster("--policy", "static", "--node-flag=--cache-mib=64") as cluster:
        cluster.run_admin("tokyo", "settings", "--max-concurrent-changes", 256 if IS_CONTROL else 4)
        writes = [("SET", f"{{s{index}}}k", 1) for index in range(SHARD_COUNT)]
        for region in REGIONS[:2]:
            assert wait_until(lambda: cluster.create_client(region).send_pipeline(writes).count("OK") == SHARD_COUNT, 60)
        is_done, results = threading.Event(), []

        def write_continuously(index):
            client = cluster.create_client("singapore")
            while not is_done.is_set():
                start, index = time.monotonic(), (index + THREAD_COUNT) % SHARD_COUNT
                results.append((client.send_command(*writes[index]), time.monotonic() - start))

        threads = [threading.Thread(target=write_continuously, args=[index], daemon=True) for index in range(THREAD_COUNT)]
        for thread in threads:
            thread.start()
        time.sleep(3)
        os.kill(cluster.get_pid("tokyo-1"), signal.SIGTERM)
        assert wait_until(lambda: cluster.get_pid("tokyo-1") == 0, 30)
        time.sleep(4)
        is_done.set()
        error_count = sum(isinstance(reply, ReplyError) for reply, _ in results)
        slow_count = sum(seconds > 1 for _, seconds in results)
        return error_count == 0 and slow_count < THREAD_COUNT // 2, (
            f"expected no failed or waiting write in singapore; of {len(results)}, {error_count} failed and {slow_count} took over 1 s")


if __name__ == "__main__":
    try:
        is_kept, summary = check_promise()
    except Exception as error:
        traceback.print_exc()
        print(f"setup failed: {error!r}")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
