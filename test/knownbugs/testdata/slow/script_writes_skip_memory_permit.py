"""A node stays within its memory limit while scripts that delete large values are undone.

Trigger: in each of 16 shards, a script deletes 15 strings of 4 MB, and then returns a reply that exceeds a limit.
Cause: each rollback writes the deleted values again. The control sends the deletion in a block instead.
"""

import os
import re
import sys
import threading
import time
import traceback
from pathlib import Path

import harness

IS_CONTROL = "--control" in sys.argv
LIMIT_MIB = 1024
SOURCE = "redis.call('DEL', unpack(KEYS)) local nested = {} nested[1] = nested return nested"


def repeat_deletion(client, keys, end_time):
    commands = [["MULTI"], ["DEL", *keys], ["EXEC"]] if IS_CONTROL else [["EVAL", SOURCE, len(keys), *keys]]
    while time.monotonic() < end_time:
        client.send_pipeline(commands)
        time.sleep(0.1)


def run_case():
    os.environ.update(GOMEMLIMIT=f"{LIMIT_MIB}MiB", GOMAXPROCS="2")
    with harness.start_process_cluster(3) as cluster:
        key_lists = [[f"{{shard{shard_index}}}{key_index}" for key_index in range(15)] for shard_index in range(16)]
        for keys in key_lists:
            client = cluster.create_client("tokyo")
            assert all(client.retry_command("SETRANGE", key, 3_999_999, "x") == 4_000_000 for key in keys), "SETRANGE failed"
        end_time = time.monotonic() + 12
        threads = [threading.Thread(target=repeat_deletion, args=(cluster.create_client("tokyo"), keys, end_time)) for keys in key_lists]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        statuses = [Path(f"/proc/{process.pid}/status").read_text() for process in cluster.processes.values()]
        peak_mib = max(int(re.search(r"VmHWM:\s+(\d+)", status)[1]) >> 10 for status in statuses)
        print(f"expected a resident size of at most {LIMIT_MIB} MiB, got {peak_mib} MiB")
        return 1 if peak_mib > LIMIT_MIB else 0


if __name__ == "__main__":
    try:
        sys.exit(run_case())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
