"""`restore` completes every intact shard, paced so that live writes are not starved.

Trigger: 20 shards with one value of 1 MB each are restored at a node of another region, over links of 5 Mbit/s that are
configured correctly. The control restores the same bytes in values of 4 kB.
Cause: a record is sent and replicated as one message, and its call has fixed timeouts. Each timeout sends it again,
without a new permit from the link's budget.
"""

import itertools
import os
import subprocess
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

import harness

SHARDS = [f"shard{index}" for index in range(20)]


def run_case(is_control: bool) -> int:
    with harness.start_dev_cluster("--node-flag=--cache-mib=64", "--policy", "static") as cluster, ThreadPoolExecutor(20) as executor:
        client, value_bytes = cluster.create_client("tokyo"), 4000 if is_control else 1_000_000
        for shard in SHARDS:
            pairs = [word for part in range(1_000_000 // value_bytes) for word in (f"{{{shard}}}{part}", os.urandom(value_bytes // 2).hex())]
            assert client.retry_command("MSET", *pairs) == "OK"
        path = cluster.directory / "all.backup"
        cluster.run_admin("tokyo", "backup", path)
        list(executor.map(lambda shard: cluster.run_admin("tokyo", "shard", "drop", shard, "--yes"), SHARDS))
        cluster.run_admin("tokyo", "shard", "create", "live")
        cluster.run_admin("tokyo", "settings", "--link-mbit-s", 5)
        for link in itertools.combinations(harness.REGIONS, 2):
            cluster.start_fault("cap", "/".join(link), value=5)
        start, writer, replies = time.monotonic(), cluster.create_client("frankfurt"), []
        restore = subprocess.Popen([harness.BINARY, "restore", path, "--admin", f"127.0.0.1:{cluster.get_port('frankfurt') + 1}"])
        while restore.poll() is None and time.monotonic() - start < 150:
            replies.append(writer.send_command("SET", "{live}key", "value"))
        exit_status, failed_count = restore.poll(), len(replies) - replies.count("OK")
        restore.kill()
        print(f"expected exit status 0 and no failed write, got {exit_status} after {time.monotonic() - start:.0f} s and {failed_count} of {len(replies)} failed")
        return 1 if exit_status != 0 or failed_count else 0


if __name__ == "__main__":
    try:
        sys.exit(run_case("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
