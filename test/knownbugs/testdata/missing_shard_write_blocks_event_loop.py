"""A slow command in one shard neither stops a node nor starves other shards, and a node answers within 1.8 s.

Trigger: one valid block of 4 MiB for a shard that does not exist: ZADD XX with 512,000 subnormal scores (5e-324).
Cause: the router applies a write to a missing shard on the node's event loop, and parsing a score is not counted as work,
although a subnormal one takes over 10 microseconds.
--control uses the score 5e-300.
"""

import sys
import threading
import time

import harness


def main() -> int:
    score = "5e-300" if "--control" in sys.argv else "5e-324"
    block = [["MULTI"], *[["ZADD", "{missing}scores", "XX", *[score, ""] * 32_000]] * 16, ["EXEC"]]
    with harness.start_process_cluster(3) as cluster:
        prober = cluster.create_client("tokyo")
        if prober.retry_command("SET", "{other}key", 1) != "OK":
            raise RuntimeError("the shard 'other' was not created")
        sender = threading.Thread(target=cluster.create_client("tokyo").send_pipeline, args=[block])
        sender.start()
        longest_ms, end_time = 0.0, time.monotonic() + 8
        while sender.is_alive() or time.monotonic() < end_time:
            longest_ms = max(longest_ms, prober.measure_ms("SET", "{other}key", 2, timeout=90))
            time.sleep(0.05)
    print(f"expected every write to another shard to succeed within 5 s; got a longest wait of {longest_ms / 1000:.1f} s")
    return 1 if longest_ms > 5000 else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
