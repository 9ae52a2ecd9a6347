"""/readyz answers 200 only once all voters have caught up, so that a graceful stop of any node fails no request.

Trigger: a node is stopped while a shard grows by 3 GB, and is started again. Once its /readyz and another node's /readyz/stop answer
200, that other node gets SIGTERM, while a client pipelines small writes.
Cause: a voter counts as caught up when it acknowledges the installed state, which is before it merges its spool. It applies nothing
during the merge, and takes no more than 32,768 unapplied entries. So the two remaining voters commit nothing until the merge ends.
The control waits until the restarted node has stopped writing to its disk.
"""

import signal
import sys
import time
import traceback

from harness import send_http, start_process_cluster, wait_until

IS_CONTROL = "--control" in sys.argv
VALUE_COUNT, VALUE_BYTES = 3000, 1_000_000


def wait_until_log_is_idle(directory):
    last_segment = None
    while last_segment != (last_segment := max(directory.glob("*.wal"))):
        time.sleep(5)


def run_case():
    with start_process_cluster(3) as cluster:
        cluster.run_admin("tokyo", "settings", "--link-mbit-s", 10000)
        client = cluster.create_client("tokyo")
        client.retry_command("SET", "{acme}counter", 1)
        time.sleep(2)
        cluster.stop_nodes("mumbai-1", signal_number=signal.SIGTERM)
        for index in range(VALUE_COUNT):
            if (reply := client.retry_command("SETRANGE", f"{{acme}}{index:05d}", VALUE_BYTES - 1, "x")) != VALUE_BYTES:
                raise RuntimeError(f"SETRANGE failed: {reply}")
        for _ in range(70):  # These exceed the 64 MiB of Raft log that are kept for a follower.
            client.retry_command("SET", "{acme}padding", "x" * VALUE_BYTES)
        cluster.start_node("mumbai-1")
        stop_address = f"127.0.0.1:{cluster.get_port('singapore') + 1}"
        if not wait_until(lambda: cluster.is_ready("mumbai") and send_http(stop_address, "/readyz/stop"), 200):
            raise TimeoutError("mumbai-1 was not ready within 200 s")
        if IS_CONTROL:
            wait_until_log_is_idle(cluster.directory / "mumbai-1")
        cluster.processes["singapore-1"].send_signal(signal.SIGTERM)
        success_time, longest_gap, success_count, errors = time.monotonic(), 0, 0, set()
        while success_count < 100 and longest_gap < 30:
            reply = client.send_pipeline([["SET", "{acme}counter", 1]] * 1000)[-1]
            longest_gap = max(longest_gap, time.monotonic() - success_time)
            if reply == "OK":
                success_time, success_count = time.monotonic(), success_count + 1
            else:
                errors.add(reply.split()[0])
        print(f"expected: no write fails during a graceful stop that /readyz allowed; got: errors {sorted(errors)}, and a longest gap of {longest_gap:.1f} s")
        return 1 if errors and longest_gap > 3 else 0


if __name__ == "__main__":
    try:
        exit_status = run_case()
    except Exception as error:
        traceback.print_exc()
        print(f"setup failed: {error}")
        exit_status = 2
    sys.exit(exit_status)
