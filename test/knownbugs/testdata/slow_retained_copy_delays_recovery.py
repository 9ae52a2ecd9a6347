"""O24: a slow link to an older retained copy blocks the recovery of a shard whose source and new voters have fast links.

Trigger: the link between the operator's node and a node that holds only a retained copy is capped, and a quarter of the keys are newer than that copy.
Cause: findDifferentReplica (internal/control/lifecycle/source_comparison.go) must then read every key of the copy.
The control has no cap.
"""

import json
import os
import random
import subprocess
import sys
import time
import traceback

from harness import BINARY, REGIONS, start_dev_cluster, wait_until

LINK_MBIT_S = float(os.environ.get("LINK_MBIT_S", "1"))
KEY_COUNT = int(os.environ.get("KEY_COUNT", "200000"))
RECOVERY_TIMEOUT = 120


def write_keys(client, key_count):
    for _ in range(key_count // 1000):
        assert client.retry_command("MSET", *[word for _ in range(1000) for word in ("{s}" + random.randbytes(16).hex(), 1)]) == "OK"


def check_promise():
    with start_dev_cluster("--no-latency", "--policy", "static") as cluster:
        nodes = json.loads(cluster.run_admin("tokyo", "status", "--json"))["nodes"]
        catalog_regions = [node["region"] for node in nodes if node["report"]["stats"]["catalog"].get("indexes")]
        leader, follower, former_voter = voters = [region for region in REGIONS if region not in catalog_regions]
        cluster.run_admin(leader, "shard", "create", "s", "--regions", ",".join(voters))
        cluster.run_admin(leader, "shard", "restrict", "s", "--any")
        client = cluster.create_client(leader)
        write_keys(client, KEY_COUNT)
        time.sleep(3)

        def list_voters():
            return json.loads(cluster.run_admin(leader, "shard", "show", "s", "--json"))["voter_regions"]

        cluster.run_admin(leader, "settings", "--repair-after", "8s", "--region-repair-after", "8s", "--retained-share", 1)
        cluster.start_fault("kill", former_voter, 35)
        assert wait_until(lambda: former_voter not in list_voters(), 35)
        cluster.run_admin(leader, "settings", "--repair-after", "5m", "--region-repair-after", "1h")
        assert client.retry_command("SET", "{s}last", "value") == "OK"
        assert wait_until(lambda: "retained" in cluster.run_admin(leader, "shard", "copies", "s"), 60)
        write_keys(client, KEY_COUNT // 3)
        survivor = next(region for region in list_voters() if region in catalog_regions)
        cluster.start_fault("kill", leader)
        cluster.start_fault("kill", follower)
        if "--control" not in sys.argv:
            cluster.start_fault("cap", f"{survivor}/{former_voter}", value=LINK_MBIT_S)
        time.sleep(6)
        start_time = time.monotonic()
        command = [BINARY, "shard", "recover", "s", "--yes", "--regions", ",".join(catalog_regions), "--admin", f"127.0.0.1:{cluster.get_port(survivor) + 1}"]
        statuses = []
        while 0 not in statuses and len(statuses) < 3:
            try:
                result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=start_time + RECOVERY_TIMEOUT - time.monotonic())
            except subprocess.TimeoutExpired as error:
                print((error.stdout or b"").decode())
                break
            print(f"after {time.monotonic() - start_time:.0f} s:\n{result.stdout}", flush=True)
            statuses.append(result.returncode)
        seconds = time.monotonic() - start_time
        value = cluster.create_client(survivor).retry_command("GET", "{s}last", timeout=5)
        return value == "value" and seconds < 45, f"expected a recovery within 45 s; got exit statuses {statuses} after {seconds:.0f} s, and GET returned {value!r}"


if __name__ == "__main__":
    try:
        is_kept, summary = check_promise()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
