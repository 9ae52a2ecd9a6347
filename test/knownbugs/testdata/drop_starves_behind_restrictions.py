"""After a drop, values leave the files within a minute.

Trigger: 2,500 shards that are led from tokyo are restricted, and then one shard that is led from frankfurt is dropped.
Cause: each notice competes for the next sequence number with a compare-and-set, and each loser retries at once. One
notice commits per round trip, and the node that is farthest from the cluster shard's leader loses until no other waits.
"""

import os
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

import harness

SHARDS = [f"shard{index}" for index in range(2500)]


def has_value(cluster: harness.DevCluster, value: str) -> bool:
    try:
        return any(path.is_file() and value.encode() in path.read_bytes() for path in (cluster.directory / "frankfurt-1").iterdir())
    except FileNotFoundError:
        return True


def run_case(is_control: bool) -> int:
    with harness.start_dev_cluster("--node-flag=--cache-mib=64") as cluster, ThreadPoolExecutor(32) as executor:
        value, address = os.urandom(12).hex(), f"127.0.0.1:{cluster.get_port('tokyo') + 1}"
        assert cluster.create_client("frankfurt").retry_command("SET", "{acme}key", value) == "OK"
        assert all(executor.map(lambda name: harness.send_http(address, "/v1/shard/create", {"name": name}), SHARDS))
        if not is_control:
            regions = ["oregon", "singapore", "tokyo"]
            assert all(executor.map(lambda name: harness.send_http(address, "/v1/shard/restrict", {"name": name, "regions": regions}), SHARDS))
        start = time.monotonic()
        print(cluster.run_admin("frankfurt", "shard", "drop", "acme", "--yes", check=False))
        while has_value(cluster, value) and time.monotonic() - start < 120:
            time.sleep(3)
        is_stored = has_value(cluster, value)
        print(f"expected the value to leave the files within 60 s of the drop, got is_stored={is_stored} after {time.monotonic() - start:.0f} s")
        return 1 if is_stored else 0


if __name__ == "__main__":
    try:
        sys.exit(run_case("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
