"""Only a loss of data suspends retention (docs/operations/backup.md), and only the removal of a silent node gives up a disk (docs/guarantees.md).

Trigger: one machine reboots while `node remove` drains another node, which answers throughout. It returns after that node has left.
Cause: the rebooted node cannot tell a drained node from one whose disk was given up, and issues a waiver.
The control reboots the same machine after the removal.
"""

import json
import os
import re
import sys
import time
import traceback
from pathlib import Path

import harness


def clear_shared_memory(cluster: harness.Cluster, name: str) -> None:
    for node_id in set(re.findall(r'msg="node started".* id=(\d+)', (cluster.directory / f"{name}.log").read_text())):
        Path(f"/dev/shm/sunkv-{os.getuid()}/{int(node_id):016x}").unlink(missing_ok=True)


def run_case(is_control: bool) -> int:
    with harness.start_process_cluster(4) as cluster:
        (cluster.directory / "store").mkdir()
        cluster.run_admin("tokyo", "settings", "--repair-after", "10s", "--region-repair-after", "10s")
        for index in range(10):
            assert cluster.create_client("tokyo").retry_command("SET", f"{{s{index}}}key", "value") == "OK"
        cluster.run_admin("tokyo", "backup", f"file://{cluster.directory}/store", "--every", "3s", "--keep", 2)
        time.sleep(3)
        if is_control:
            cluster.run_admin("tokyo", "node", "remove", "mumbai-1")
            time.sleep(5)
        else:
            cluster.run_admin("tokyo", "node", "remove", "mumbai-1", "--no-wait")
        cluster.stop_nodes("singapore-1")
        clear_shared_memory(cluster, "singapore-1")
        harness.wait_until(lambda: cluster.processes["mumbai-1"].poll() is not None, 25)
        print("the exit status of the removed node:", cluster.processes["mumbai-1"].poll())
        cluster.start_node("singapore-1")
        assert harness.wait_until(lambda: cluster.is_ready("singapore"), 40)
        time.sleep(12)
        warning = json.loads(cluster.run_admin("tokyo", "backup", "status", "--json")).get("schedule_warning")
        print(f"expected the schedule to keep its --keep, because no data was lost or given up; got the warning {warning!r}")
        return 1 if warning else 0


if __name__ == "__main__":
    try:
        # In about a third of the runs, the drain needs the stopped node, or that node votes in no catalog shard of the removed one.
        sys.exit(run_case(True) if "--control" in sys.argv else run_case(False) or run_case(False))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
