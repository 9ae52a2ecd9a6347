"""A long entry in one shard does not starve other shards.

Trigger: no fault. Links of 10 Mbit/s, with link_mbit_s set to match. One client in frankfurt sends an MSET of 3 MB to a
shard that tokyo leads, and repeats it after each error. Another client in frankfurt writes one byte to another shard.
Cause: Router.isLinkFull admits a write of any size while the queue is short, even one that cannot cross the link by its
deadline, and all shards share one unfragmented queue to each peer.
The control sends 150 kB, as often as it succeeds.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import ReplyError, start_dev_cluster

VALUE_BYTES = 50_000 if "--control" in sys.argv else 1_000_000
VALUE_COUNT, LOAD_SECONDS = 3, 30


def repeat_command(client, *words):
    """Return the numbers of failures and of commands, and the longest time without a success."""
    start = last_success = time.monotonic()
    failure_count = command_count = longest_gap = 0
    while time.monotonic() < start + LOAD_SECONDS:
        has_failed = isinstance(client.send_command(*words), ReplyError)
        longest_gap = max(longest_gap, time.monotonic() - last_success)
        failure_count, command_count = failure_count + has_failed, command_count + 1
        if not has_failed:
            last_success = time.monotonic()
        time.sleep(0.05)
    return failure_count, command_count, longest_gap


def main():
    with start_dev_cluster("--link-mbit-s", "10", "--node-flag=--cache-mib=64") as cluster:
        for shard in ("large", "small"):
            if cluster.create_client("tokyo").retry_command("SET", f"{{{shard}}}title", "hello") != "OK":
                raise RuntimeError("the first SET failed")
            cluster.pin_shard(shard, "tokyo")
        pairs = [word for index in range(VALUE_COUNT) for word in (f"{{large}}{index}", "x" * VALUE_BYTES)]
        with ThreadPoolExecutor() as pool:
            pool.submit(repeat_command, cluster.create_client("frankfurt"), "MSET", *pairs)
            failure_count, command_count, longest_gap = repeat_command(cluster.create_client("frankfurt"), "SET", "{small}key", 1)
    print(f"expected the other shard's writes to succeed; got {failure_count} failures in {command_count}, and a gap of {longest_gap:.1f} s")
    return 1 if 4 * failure_count > command_count else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
