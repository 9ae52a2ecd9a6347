"""A shard accepts writes within 5 s of its leader's crash while its two other voters reach each other.

Trigger: a voter returns after its shard has grown by 6 GB, and reports ready. It acknowledges a write that the third voter, which is
restarting, does not get. The leader then crashes.
Cause: the returned voter acknowledges entries while it merges its spool, but does not campaign until the merge ends. It refuses its
vote to the third voter, whose log is shorter. So nobody leads.
The control waits until the returned voter has stopped writing to its disk.
"""

import signal
import sys
import time
import traceback

from harness import start_process_cluster, wait_until

IS_CONTROL = "--control" in sys.argv
VALUE_COUNT, VALUE_BYTES = 6000, 1_000_000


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
        if not wait_until(lambda: cluster.is_ready("mumbai"), 200):
            raise TimeoutError("mumbai-1 was not ready within 200 s")
        if IS_CONTROL:
            wait_until_log_is_idle(cluster.directory / "mumbai-1")
        cluster.stop_nodes("singapore-1")
        if (reply := client.retry_command("SET", "{acme}counter", 2, timeout=100)) != "OK":
            raise RuntimeError(f"SET failed: {reply}")
        cluster.stop_nodes("tokyo-1")
        cluster.start_node("singapore-1")
        client = cluster.create_client("singapore")
        client.retry_command("PING")
        seconds = client.measure_ms("SET", "{acme}counter", 3, timeout=60) / 1000
        print(f"expected: a write within 5 s of the time when two voters run; got: {seconds:.1f} s")
        return 1 if seconds > 5 else 0


if __name__ == "__main__":
    try:
        exit_status = run_case()
    except Exception as error:
        traceback.print_exc()
        print(f"setup failed: {error}")
        exit_status = 2
    sys.exit(exit_status)
