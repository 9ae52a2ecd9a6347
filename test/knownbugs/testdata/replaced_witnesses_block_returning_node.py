"""A lost node that returns gets its slots back, and a replaced directory is unneeded once /readyz answers 200.

Trigger: a node stops cleanly, and is lost and repaired. Its two counterparts then get new disks, one at a time and gated by
/readyz, and the old directories are deleted. The node starts again on the same machine.
Cause: its boot needs half of its stored witnesses, and two of three are replaced ids, which only an operator can exclude.
It asks for the deleted directories, and never becomes ready. It takes its slots back all the same.
The control replaces only one disk.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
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
    with start_cluster(3, 2, init_flags=("--repair-after", "5s")) as cluster:
        assert cluster.create_client("tokyo").retry_command("SET", "{s0}k", "value") == "OK"
        cluster.terminate_nodes("tokyo-2")
        assert wait_until(lambda: cluster.get_health("tokyo")["tokyo-2"] == "lost", 60)
        for name in ("singapore-2", "mumbai-2")[:1 if IS_CONTROL else 2]:
            assert wait_until(lambda: cluster.send_get(name, "/readyz/stop")[0] == 200, 60)
            cluster.terminate_nodes(name)
            shutil.rmtree(cluster.directory / name)
            cluster.start_node(name)
            assert cluster.wait_until_ready(name)
        cluster.start_node("tokyo-2")
        is_ready = cluster.wait_until_ready("tokyo-2", timeout=60)
        messages = [warning["message"][:210] for warning in cluster.get_status("tokyo")["warnings"]]
        return is_ready, f"expected /readyz 200 within 60 s; got ready {is_ready}, the health {cluster.get_health('tokyo')['tokyo-2']!r} and {messages}"


if __name__ == "__main__":
    try:
        is_kept, summary = check_promise()
    except Exception as error:
        traceback.print_exc()
        print(f"setup failed: {error!r}")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
