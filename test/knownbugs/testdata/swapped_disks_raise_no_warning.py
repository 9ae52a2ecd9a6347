"""`status` reports a node that the cluster refuses, and `node remove NAME` stops that node.

Trigger: two nodes of one region start on each other's data directories, as after swapped volumes.
Cause: AdmitNode refuses each new name, because the other listed id has it, so the stored names and addresses stay swapped.
Readiness and node_not_admitted report a refusal only for an unlisted id. The cluster is healthy, and removing one node
stops the other process, so the operator erases the wrong directory.
In the control, the directories are not swapped.
"""

import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from contextlib import contextmanager
from pathlib import Path

from harness import BASE_PORT, BINARY, REGIONS, ProcessCluster, wait_until

IS_CONTROL = "--control" in sys.argv


class OperatorCluster(ProcessCluster):
    def start_node(self, name, port=0, region=None, data_directory=None):
        port = self.ports[name] = port or self.ports.get(name) or BASE_PORT + 3 * len(self.ports)
        with (self.directory / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(
                [BINARY, "node", "--name", name, "--region", region or name.split("-")[0], "--cache-mib", "64",
                 "--data-dir", self.directory / (data_directory or name), "--client-address", f"127.0.0.1:{port}",
                 "--admin-address", f"127.0.0.1:{port + 1}", "--peer-address", f"127.0.0.1:{port + 2}",
                 "--join", ",".join(f"127.0.0.1:{BASE_PORT + 3 * index + 2}" for index in range(3))], stdout=log, stderr=log)

    def terminate_nodes(self, *names):
        self.stop_nodes(*names, signal_number=signal.SIGTERM)

    def start_command(self, name, *arguments):
        return subprocess.Popen([BINARY, *map(str, arguments), "--admin", f"127.0.0.1:{self.get_port(name) + 1}"],
                                stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def finish_command(self, process, timeout=90):
        """Return the exit status and the output. After timeout seconds, send SIGINT and return None as the status."""
        try:
            output, exit_status = process.communicate(timeout=timeout)[0].strip(), process.returncode
        except subprocess.TimeoutExpired:
            process.send_signal(signal.SIGINT)
            output, exit_status = process.communicate()[0].strip(), None
        print(f"$ sunkv {' '.join(process.args[1:-2])}: exit status {exit_status}: {get_last_line(output)}", flush=True)
        return exit_status, output

    def run_command(self, name, *arguments, timeout=90):
        return self.finish_command(self.start_command(name, *arguments), timeout)

    def send_get(self, name, path):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"http://127.0.0.1:{self.get_port(name) + 1}{path}", timeout=10) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode().strip()
        except OSError as error:
            return 0, str(error)

    def get_status(self, name):
        return json.loads(self.send_get(name, "/v1/status")[1])

    def get_health(self, name):
        return {node["name"]: node["health"] for node in self.get_status(name)["nodes"]}

    def get_catalog_indexes(self, name):
        """Return the indexes of the catalog shards in which each responding node votes."""
        return {node["name"]: node["report"]["stats"]["catalog"].get("indexes") or []
                for node in self.get_status(name)["nodes"] if node.get("report")}

    def wait_until_ready(self, *names, timeout=60):
        return wait_until(lambda: all(map(self.is_ready, names)), timeout)

    def delete_shared_memory(self, name):
        """Delete the records of the node's own ids, as a reboot of its machine does."""
        for node_id in re.findall(r'msg="node started".* id=(\d+)', (self.directory / f"{name}.log").read_text()):
            Path(f"/dev/shm/sunkv-{os.getuid()}/{int(node_id):016x}").unlink(missing_ok=True)


def get_last_line(text):
    return (text.splitlines() or [""])[-1]


@contextmanager
def start_cluster(region_count, nodes_per_region=1, init_flags=(), runs_init=True):
    names = [f"{region}-{number + 1}" for number in range(nodes_per_region) for region in REGIONS[:region_count]]
    with tempfile.TemporaryDirectory() as directory:
        cluster = OperatorCluster(Path(directory))
        try:
            for name in names:
                cluster.start_node(name)
            if runs_init:
                assert cluster.run_command("tokyo", "init", "--nodes", len(names), *init_flags)[0] == 0
                assert cluster.wait_until_ready(*names)
            yield cluster
        finally:
            cluster.stop_nodes(*cluster.processes)
            for name in cluster.processes:
                cluster.delete_shared_memory(name)


def check_promise():
    with start_cluster(3, 2) as cluster:
        names = ["mumbai-1", "mumbai-2"]
        cluster.terminate_nodes(*names)
        for name, data_directory in zip(names, names if IS_CONTROL else names[::-1]):
            cluster.start_node(name, data_directory=data_directory)
        is_ready = cluster.wait_until_ready(*names, timeout=30)
        time.sleep(5)
        if not cluster.get_status("tokyo")["healthy"]:
            return not IS_CONTROL, "expected a warning, or the exit of the named process; got a warning"
        assert cluster.run_command("tokyo", "node", "remove", "mumbai-2")[0] == 0
        wait_until(lambda: any(cluster.processes[name].poll() is not None for name in names), 20)
        exited = [name for name in names if cluster.processes[name].poll() is not None]
        return exited == ["mumbai-2"], f"expected a warning, or the exit of mumbai-2; got a healthy status, ready {is_ready}, and the exit of {exited}"


if __name__ == "__main__":
    try:
        is_kept, summary = check_promise()
    except Exception as error:
        traceback.print_exc()
        print(f"setup failed: {error!r}")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
