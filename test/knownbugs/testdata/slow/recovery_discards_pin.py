"""A pin holds until `shard unpin`, and a recovery's plan shows what it can lose.

Trigger: a pinned shard loses two disks. The operator runs `shard recover` at a node of another region.
Cause: planSuccessor copies only the allowed regions from the source's settings. The new shard has no pin, and is led from the region of
--admin. No output or warning says so. In the control, one disk is lost.
"""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import contextmanager
from pathlib import Path

from harness import BASE_PORT, BINARY, REGIONS, ProcessCluster, wait_until

IS_CONTROL = "--control" in sys.argv


class OperatorCluster(ProcessCluster):
    def start_nodes(self, *names):
        for name in names:
            port = self.ports[name]
            with (self.directory / f"{name}.log").open("a") as log:
                self.processes[name] = subprocess.Popen(
                    [BINARY, "node", "--name", name, "--region", name.split("-")[0], "--cache-mib", "64", "--data-dir", self.directory / name,
                     "--client-address", f"127.0.0.1:{port}", "--admin-address", f"127.0.0.1:{port + 1}", "--peer-address", f"127.0.0.1:{port + 2}",
                     "--join", ",".join(f"127.0.0.1:{other + 2}" for other in self.ports.values())], stdout=log, stderr=log)

    def run_command(self, name, *arguments, timeout=90):
        """Return the exit status and the output of an operator command at the node name."""
        result = subprocess.run([BINARY, *map(str, arguments), "--admin", f"127.0.0.1:{self.get_port(name) + 1}"],
                                stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=timeout)
        print(f"$ sunkv {' '.join(map(str, arguments))}: exit status {result.returncode}\n{result.stdout.strip()}", flush=True)
        return result.returncode, result.stdout

    def get_status(self, name):
        return json.loads(self.run_admin(name, "status", "--json", check=False).split("\nsunkv:")[0])

    def get_catalog_indexes(self, name):
        """Return the indexes of the system shards in which each responding node votes."""
        return {node["name"]: node["report"]["stats"]["catalog"].get("indexes") or [] for node in self.get_status(name)["nodes"] if node.get("report")}

    def erase_disks(self, *names):
        for name in names:
            shutil.rmtree(self.directory / name)

    def delete_shared_memory(self, name):
        """Delete the records of the node's own ids, as a reboot of its machine does."""
        for node_id in re.findall(r'msg="node started".* id=(\d+)', (self.directory / f"{name}.log").read_text()):
            Path(f"/dev/shm/sunkv-{os.getuid()}/{int(node_id):016x}").unlink(missing_ok=True)


@contextmanager
def start_cluster(region_count, nodes_per_region=1):
    names = [f"{region}-{number + 1}" for number in range(nodes_per_region) for region in REGIONS[:region_count]]
    with tempfile.TemporaryDirectory() as directory:
        cluster = OperatorCluster(Path(directory))
        cluster.ports = {name: BASE_PORT + 3 * index for index, name in enumerate(names)}
        try:
            cluster.start_nodes(*names)
            cluster.run_admin("tokyo", "init", "--nodes", len(names))
            assert wait_until(lambda: all(map(cluster.is_ready, names)), 60)
            voter_count = 5 if region_count >= 5 else 3
            assert wait_until(lambda: sum(map(len, cluster.get_catalog_indexes("tokyo").values())) == 17 * voter_count, 40)
            yield cluster
        finally:
            cluster.stop_nodes(*cluster.processes)
            for name in cluster.processes:
                cluster.delete_shared_memory(name)


def check_promise():
    with start_cluster(6) as cluster:
        admin = "oregon-1"
        cluster.run_admin("tokyo", "shard", "create", "acme")
        assert cluster.create_client("tokyo").retry_command("SET", "{acme}key", "value") == "OK"
        cluster.pin_shard("acme", "tokyo", "singapore", "mumbai")
        failed = ("singapore-1", "mumbai-1")[:1 if IS_CONTROL else 2]
        cluster.stop_nodes(*failed)
        cluster.erase_disks(*failed)
        cluster.start_nodes(*failed)
        time.sleep(8)
        exit_status, output = cluster.run_command(admin, "shard", "recover", "acme", "--yes")
        assert exit_status == IS_CONTROL
        time.sleep(10)
        shown = dict(re.findall(r"^(\w+) +(.*)", cluster.run_command(admin, "shard", "show", "acme")[1], re.MULTILINE))
        is_kept = "pinned" in shown["reason"] or bool(re.search(r"\bpin", output))
        return is_kept, (f"expected the pin to tokyo, or a mention of its loss; got the leader {shown['leader_region']}, the readers "
                         f"{shown['reader_regions']} and the reason {shown['reason']!r}")


if __name__ == "__main__":
    try:
        is_kept, summary = check_promise()
    except Exception as error:
        traceback.print_exc()
        print(f"setup failed: {error!r}")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
