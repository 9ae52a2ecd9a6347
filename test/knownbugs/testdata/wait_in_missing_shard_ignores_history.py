"""A waiting XREAD fails with HISTORY if its shard is dropped, restored or rolled back, instead of skipping entries.

Trigger: a reader resumes from its last id between the drop and the restore of its shard.
Cause: addHistory adds no suffix for the history 0, and the payload is resolved only once. In the control, the wait begins before the drop.
"""

import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

from harness import start_process_cluster

IS_CONTROL = "--control" in sys.argv


def check_promise():
    with start_process_cluster(3) as cluster, ThreadPoolExecutor() as executor:
        writer, reader, path = cluster.create_client("tokyo"), cluster.create_client("singapore"), cluster.directory / "acme.backup"
        for number in range(1, 6):
            assert writer.retry_command("XADD", "{acme}events", f"{number}-0", "history", "first") == f"{number}-0"
            if number == 2:
                cluster.run_admin("tokyo", "backup", path, "--shard", "acme")
        if not IS_CONTROL:
            cluster.run_admin("tokyo", "shard", "drop", "acme", "--yes")
        reader.send_command("PING")
        reader.socket.settimeout(60)
        pending_reply = executor.submit(reader.send_command, "XREAD", "BLOCK", 40000, "STREAMS", "{acme}events", "5-0")
        time.sleep(1)
        if IS_CONTROL:
            cluster.run_admin("tokyo", "shard", "drop", "acme", "--yes")
        cluster.run_admin("tokyo", "restore", path)
        time.sleep(3)
        # This second change of the history lies wholly within the wait, and the shard exists before it.
        cluster.run_admin("tokyo", "restore", path, "--shard", "acme", "--replace", "--yes")
        for number in range(3, 7):
            assert writer.retry_command("XADD", "{acme}events", f"{number}-0", "history", "second") == f"{number}-0"
        reply = pending_reply.result()
        return str(reply).startswith("HISTORY"), f"expected HISTORY after a restore and a replacement during the wait; got {reply}"


if __name__ == "__main__":
    try:
        is_kept, summary = check_promise()
    except Exception as error:
        traceback.print_exc()
        print(f"setup failed: {error!r}")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
