"""SUBSCRIBE has no deadline behind another client's message, and the later commands of its pipeline fail.

Trigger: one PUBLISH of 1 MB in another shard, on links of 2 Mbit/s. No fault.
Cause: renewSession (internal/pubsub/remote_directory.go) resets unansweredSince while the link has a backlog.
The control publishes 1 kB.
"""

import sys
import time
import traceback

import harness

MAX_REPLY_SECONDS = 2.5  # The command deadline of 1.8 s, plus a margin for a busy machine.


def run_case(is_control: bool) -> tuple[bool, str]:
    durations, write_replies = [], []
    with harness.start_dev_cluster("--link-mbit-s", "2") as cluster:
        subscriber, publisher = cluster.create_client("frankfurt"), cluster.create_client("tokyo")
        assert subscriber.send_command("SUBSCRIBE", "{acme}documents")[0] == "subscribe"
        assert publisher.retry_command("SET", "{other}key", 0) == "OK"
        for round_index in range(3):
            assert publisher.retry_command("PUBLISH", "{acme}documents", "x" * (1000 if is_control else 1_000_000)) == 1
            start_time = time.monotonic()
            replies = cluster.create_client("tokyo").send_pipeline(
                [("SUBSCRIBE", f"{{other}}channel{round_index}"), ("UNSUBSCRIBE",), ("SET", "{other}key", round_index)])
            durations.append(round(time.monotonic() - start_time, 2))
            write_replies.append(replies[2])
            subscriber.read_reply()
            time.sleep(1)
    return min(durations) <= MAX_REPLY_SECONDS, f"expected replies within 1.8 s; durations={durations}, SET replies={set(write_replies)}"


if __name__ == "__main__":
    try:
        is_kept, summary = run_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
