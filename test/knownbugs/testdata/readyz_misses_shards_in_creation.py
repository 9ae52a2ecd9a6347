"""/readyz answers 200 only once all shards' voters have caught up, so that any node may stop.

Trigger: clients create shards. A node crashes and restarts on an empty directory. As soon as its /readyz answers 200,
a second node stops.
Cause: a creation selects its voters before its catalog write, which the crash delays. The gate scans only existing replicas,
and each node only until its scan first passes, so it misses a shard that starts later with the replaced id as a voter. That
shard has no quorum once the second node stops.
In the control, the clients stop creating shards before the crash.
"""

import sys
import threading
import time
import traceback

from harness import REGIONS, ReplyError, start_dev_cluster, wait_until

IS_CONTROL = "--control" in sys.argv


def check_promise():
    with start_dev_cluster("--node-flag=--cache-mib=64") as cluster:
        is_done, names, threads = threading.Event(), [], []

        def create_shards():
            while not is_done.wait(0.005):
                names.append(f"s{len(names)}")
                threads.append(threading.Thread(target=cluster.create_client("mumbai").send_command, args=["SET", f"{{{names[-1]}}}k", 1]))
                threads[-1].start()

        time.sleep(3)
        creator = threading.Thread(target=create_shards, daemon=True)
        creator.start()
        time.sleep(0.5)
        if IS_CONTROL:
            is_done.set()
            time.sleep(3)
        previous_pid = cluster.get_pid("singapore-1")
        cluster.start_fault("wipe", "singapore-1", 0.1)
        assert wait_until(lambda: cluster.get_pid("singapore-1") not in (0, previous_pid), 30)
        time.sleep(0.5)
        is_done.set()
        assert wait_until(lambda: cluster.is_ready("singapore"), 60)
        cluster.start_fault("kill", "frankfurt-1")
        for thread in [creator, *threads]:
            thread.join()
        client, failed_names = cluster.create_client("mumbai"), names
        deadline = time.monotonic() + 25
        while failed_names and time.monotonic() < deadline:
            replies = client.send_pipeline([("SET", f"{{{name}}}k", 2) for name in failed_names])
            failed_names = [name for name, reply in zip(failed_names, replies) if isinstance(reply, ReplyError)]
        print(cluster.run_admin("mumbai", "status").split("\n\n")[0])
        for name in failed_names[:2]:
            print(cluster.run_admin("mumbai", "shard", "copies", name, check=False))
        return not failed_names, f"expected all {len(names)} shards to accept a write with one node down; {len(failed_names)} refused for 25 s"


if __name__ == "__main__":
    try:
        is_kept, summary = check_promise()
    except Exception as error:
        traceback.print_exc()
        print(f"setup failed: {error!r}")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
