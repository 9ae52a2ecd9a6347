"""Pairs of SET and PUBLISH on one connection get ever later replies if they alternate between a near and a distant shard.

Trigger: a client in tokyo sends 40 pairs a second for 4 s. One shard has its leader in tokyo, and the other in frankfurt.
Cause: a write of the near shard waits for its shard's earlier message, which waits for the distant shard. Each wait restarts the deadline.
--control sends all pairs to the distant shard.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import harness

PAIR_COUNT = 160


def run_case(is_control: bool) -> tuple[bool, str]:
    with harness.start_dev_cluster() as cluster, ThreadPoolExecutor() as pool:
        client, send_times = cluster.create_client("tokyo"), []
        for shard, region in (("a", "frankfurt"), ("b", "tokyo")):
            assert cluster.create_client(region).retry_command("SET", f"{{{shard}}}k", 0) == "OK"
            cluster.pin_shard(shard, region)
            assert client.retry_command("SET", f"{{{shard}}}k", 0) == "OK"

        def send_pairs() -> None:
            for index in range(PAIR_COUNT):
                shard = "a" if is_control else "ab"[index % 2]
                send_times.append(time.monotonic())
                client.socket.sendall(f"SET {{{shard}}}k {index}\r\nPUBLISH {{{shard}}}c {index}\r\n".encode())
                time.sleep(0.025)

        pool.submit(send_pairs)
        for index in range(PAIR_COUNT):
            reply = client.read_reply()
            assert reply == "OK", reply
            if (latency := time.monotonic() - send_times[index]) > 5:
                break
            client.read_reply()
    return latency <= 5, f"expected {PAIR_COUNT} writes to succeed within 5 s each; write {index + 1} took {latency:.1f} s"


if __name__ == "__main__":
    try:
        is_correct, summary = run_case("--control" in sys.argv)
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_correct else 1)
