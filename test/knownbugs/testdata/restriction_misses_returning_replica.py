"""A node that was down applies a restriction when it returns, after any absence.

Trigger: tokyo-1 is down while its shard is restricted to three other regions. The shard's two other former voters are
then removed with `sunkv node remove`. With --replace-disks, they get empty disks instead, one at a time.
Cause: a restriction's notice deletes only copies, and waits for a replica to learn of its own removal. The replica asks
only its former members, so it stays forever.
"""

import os
import shutil
import signal
import sys
import time
import traceback

import harness


def has_value(cluster: harness.ProcessCluster, value: str) -> bool:
    try:
        return any(path.is_file() and value.encode() in path.read_bytes() for path in (cluster.directory / "tokyo-1").iterdir())
    except FileNotFoundError:
        return True


def run_case(is_control: bool) -> int:
    with harness.start_process_cluster(6) as cluster:
        value = os.urandom(12).hex()
        cluster.run_admin("tokyo", "settings", "--repair-after", "10s", "--region-repair-after", "10s")
        cluster.run_admin("tokyo", "shard", "create", "acme", "--regions", "tokyo,virginia,oregon")
        assert cluster.create_client("tokyo").retry_command("SET", "{acme}key", value) == "OK"
        time.sleep(1)
        cluster.stop_nodes("tokyo-1", signal_number=signal.SIGTERM)
        print(cluster.run_admin("mumbai", "shard", "restrict", "acme", "--regions", "singapore,mumbai,frankfurt", "--wait"))
        assert harness.wait_until(lambda: "lost" in cluster.run_admin("mumbai", "node", "list"), 40)
        time.sleep(5)
        for name in [] if is_control else ["virginia-1", "oregon-1"]:
            if "--replace-disks" in sys.argv:
                cluster.stop_nodes(name, signal_number=signal.SIGTERM)
                shutil.rmtree(cluster.directory / name)
                cluster.start_node(name)
                assert harness.wait_until(lambda: cluster.is_ready(name), 40)
            else:
                cluster.run_admin("mumbai", "node", "remove", name)
                cluster.processes[name].wait(30)
        cluster.start_node("tokyo-1")
        assert cluster.create_client("tokyo").retry_command("SET", "{other}key", "value") == "OK"
        deadline = time.monotonic() + 90
        while has_value(cluster, value) and time.monotonic() < deadline:
            time.sleep(3)
        print(cluster.run_admin("mumbai", "shard", "copies", "acme"), cluster.run_admin("tokyo", "status").split("REGION")[0])
        print("tokyo-1 is ready:", cluster.is_ready("tokyo-1"), "GET:", cluster.create_client("tokyo").retry_command("GET", "{acme}key", timeout=5))
        is_stored = has_value(cluster, value)
        print(f"expected the value to leave the files of tokyo-1 within 90 s of its return, got is_stored={is_stored}")
        return 1 if is_stored else 0


if __name__ == "__main__":
    try:
        sys.exit(run_case("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
