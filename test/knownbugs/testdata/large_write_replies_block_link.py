"""A flood of requests in one shard does not starve other shards.

Trigger: on links of 20 Mbit/s, which link_mbit_s states, one client in singapore sends one pipeline to a shard that tokyo
leads: 300 GET commands for a value of 200 kB, and then one INCR.
Cause: reads that a write follows are forwarded as writes. Their results pass neither the read window nor the check for a
full link, and queue ahead of all replication messages and write replies from tokyo to singapore.
"""

import sys
import time

from harness import ReplyError, start_dev_cluster

READ_COUNT = 300
VALUE_BYTES = 200_000
MAX_DELAY_SECONDS = 5


def run_case(is_control: bool) -> int:
    with start_dev_cluster("--node-flag=--cache-mib=64", "--link-mbit-s", "20", "--policy", "static") as cluster:
        tokyo, singapore = cluster.create_client("tokyo"), cluster.create_client("singapore")
        replies = [tokyo.retry_command("SET", "{other}key", "1"), tokyo.retry_command("SET", "{acme}document", "x" * VALUE_BYTES),
                   singapore.retry_command("SET", "{other}key", "2"), singapore.retry_command("SET", "{acme}views", "0")]
        if replies != ["OK"] * 4:
            raise RuntimeError(f"the first writes got {replies}")
        last_command = ("GET" if is_control else "INCR", "{acme}views")
        replies = singapore.send_pipeline([("GET", "{acme}document")] * READ_COUNT + [last_command])
        print(f"the pipeline has ended, with {sum(isinstance(reply, ReplyError) for reply in replies)} errors")
        delay = cluster.create_client("singapore").measure_ms("SET", "{other}key", "3", timeout=60) / 1000
    print(f"expected a write to another shard to succeed within {MAX_DELAY_SECONDS} s after the pipeline, got {delay:.1f} s")
    return int(delay > MAX_DELAY_SECONDS)


if __name__ == "__main__":
    try:
        sys.exit(run_case("--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
