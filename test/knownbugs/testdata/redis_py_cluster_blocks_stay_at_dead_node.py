"""With the guide's options, the transactions of a redis-py RedisCluster never leave a dead node.

Trigger: the client sends only pipeline(transaction=True) with Retry(NoBackoff(), 0), and one of its region's two nodes is killed.
Cause: redis-py does not fetch the slot map after that failure. The control has no fault.
"""

import sys
import time
import traceback

import harness
import redis
from redis.backoff import NoBackoff
from redis.retry import Retry


def count_failed_blocks(client: redis.RedisCluster) -> int:
    failed_count = 0
    for index in range(8):
        try:
            with client.pipeline(transaction=True) as block:
                block.incr(f"{{w{index}}}count").execute()
        except (redis.RedisError, redis.exceptions.RedisClusterException):
            failed_count += 1
    return failed_count


def run_case(is_control: bool) -> tuple[bool, str]:
    with harness.start_dev_cluster("--nodes-per-region", "2", "--node-flag=--cache-mib=64") as cluster:
        client = redis.RedisCluster("127.0.0.1", cluster.get_port("tokyo"), socket_timeout=3, retry=Retry(NoBackoff(), 0))
        assert harness.wait_until(lambda: count_failed_blocks(client) == 0, 30)
        if not is_control:
            cluster.start_fault("kill", "tokyo-2")
        time.sleep(1)
        harness.wait_until(lambda: count_failed_blocks(client) == 0, 70)
        failed_count = count_failed_blocks(client)
        assert all(isinstance(cluster.create_client("tokyo").send_command("INCR", f"{{w{index}}}count"), int) for index in range(8))
    return failed_count == 0, f"expected blocks to succeed in all 8 shards, which tokyo-1 serves; {failed_count} still failed after up to 70 s"


if __name__ == "__main__":
    try:
        is_kept, summary = run_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
