"""Every operator command works at any node, and one cut link stops no region.

Trigger: the link between the --admin node's region and the region of a shard's leader is cut. Clients of that node
still read and write the shard.
Cause: the commands of backup, restore, drop and restrict go directly to the leader, and never use the router's relay.
"""

import sys
import time
import traceback

import harness


def run_case(is_control: bool) -> int:
    with harness.start_dev_cluster("--node-flag=--cache-mib=64") as cluster:
        for shard in ("acme", "probe"):
            assert cluster.create_client("tokyo").retry_command("SET", f"{{{shard}}}key", "value") == "OK"
        if not is_control:
            cluster.start_fault("partition", "tokyo/virginia")
        time.sleep(8)
        assert cluster.create_client("virginia").retry_command("SET", "{probe}key", "relayed") == "OK"
        backup = cluster.run_admin("virginia", "backup", cluster.directory / "acme.backup", "--shard", "acme", check=False)
        drop = cluster.run_admin("virginia", "shard", "drop", "acme", "--yes", check=False)
        print(backup, drop)
        is_saved, is_dropped = "Saved 1 shard" in backup, "Dropped shard" in drop
        print(f"expected the available shard to be saved and dropped, got is_saved={is_saved} and is_dropped={is_dropped}")
        return 0 if is_saved and is_dropped else 1


if __name__ == "__main__":
    try:
        sys.exit(run_case("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
