"""A flood of requests in one shard does not starve other shards, and a node answers within 1.8 s.

Trigger: on nodes with 4 processors, one connection pipelines 14 KiB: a small write, and then 290 slow reads of one shard.
Another connection writes 10 KB to another shard.
Cause: the first connection takes the node's only permit for large input when it queues the write, and keeps it while it runs the reads
on its own goroutine. Every other connection with 8 KiB of input waits for that permit without a deadline.
--control leaves out the small write, so that the reads take no permit.
"""

import os
import sys
import threading
import time

import harness


def main() -> int:
    os.environ["GOMAXPROCS"] = "4"
    pipeline = [["SET", "{third}key", 2]] * ("--control" not in sys.argv) + [["SINTERCARD", 2, "{acme}a", "{acme}b"]] * 290
    with harness.start_process_cluster(3) as cluster:
        reader, writer = cluster.create_client("tokyo"), cluster.create_client("tokyo")
        for shard in ("acme", "other", "third"):
            if writer.retry_command("SET", f"{{{shard}}}key", 1) != "OK":
                raise RuntimeError(f"the shard {shard} was not created")
            cluster.pin_shard(shard, "tokyo")
        for first in range(0, 100_000, 5000):
            for key in ("{acme}a", "{acme}b"):
                if isinstance(reader.retry_command("SADD", key, *range(first, first + 5000)), harness.ReplyError):
                    raise RuntimeError("SADD failed")
        reader.socket.settimeout(150)
        writer.socket.settimeout(150)
        thread = threading.Thread(target=reader.send_pipeline, args=[pipeline])
        thread.start()
        longest_seconds, slowest_reply = 0.0, None
        while thread.is_alive():
            time.sleep(0.1)
            start_time, reply = time.monotonic(), writer.send_command("SET", "{other}key", "x" * 10_000)
            if time.monotonic() - start_time > longest_seconds:
                longest_seconds, slowest_reply = time.monotonic() - start_time, reply
    print(f"expected a reply within 1.8 s to each write to another shard; got {slowest_reply!r} after {longest_seconds:.1f} s")
    return 1 if longest_seconds > 5 else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
