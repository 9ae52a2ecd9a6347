"""40 pairs of SET and PUBLISH a second on one connection get ever later replies if they alternate between two shards.

Trigger: no fault. Both shards have their leader in frankfurt, and the client is in tokyo.
Cause: waitForDelayedTopicCommand (internal/redis/server/topic_order.go) stops the connection for a commit, and renews the deadline.
The control sends the same pairs to one shard.
"""
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

import harness

PAIR_COUNT = 200


def run_case(is_control: bool) -> tuple[bool, str]:
    with harness.start_dev_cluster() as cluster, ThreadPoolExecutor() as pool:
        client, send_times = cluster.create_client("tokyo"), []
        for shard in "ab":
            assert cluster.create_client("frankfurt").retry_command("SET", f"{{{shard}}}k", 0) == "OK"
            cluster.pin_shard(shard, "frankfurt")
            assert client.retry_command("SET", f"{{{shard}}}k", 0) == "OK"
        client.socket.settimeout(90)

        def send_pairs() -> None:
            for index in range(PAIR_COUNT):
                shard = "a" if is_control else "ab"[index % 2]
                send_times.append(time.monotonic())
                client.socket.sendall(f"SET {{{shard}}}k {index}\r\nPUBLISH {{{shard}}}c {index}\r\n".encode())
                time.sleep(0.025)

        pool.submit(send_pairs)
        max_latency, error_count = 0.0, 0
        for index in range(PAIR_COUNT):
            error_count += client.read_reply() != "OK"
            max_latency = max(max_latency, time.monotonic() - send_times[index])
            client.read_reply()
    return max_latency < 5 and error_count == 0, f"expected {PAIR_COUNT} writes to succeed within 5 s each; the slowest took {max_latency:.1f} s, and {error_count} failed"


if __name__ == "__main__":
    try:
        is_kept, summary = run_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
