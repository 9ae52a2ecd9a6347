"""/readyz/serving, the probe for load balancers, answers 503 while the node does not serve.

Trigger: a region loses all peer traffic, and its client and admin ports stay reachable.
Cause: FindUnreadyCause checks only the stored membership, and not whether any peer answers. The control has no partition.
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
    from harness import ReplyError, start_dev_cluster
    with start_dev_cluster("--node-flag=--cache-mib=64") as cluster:
        client = cluster.create_client("tokyo")
        assert client.retry_command("SET", "{s}k", "value") == "OK"
        if not IS_CONTROL:
            cluster.start_fault("partition", "tokyo")
        time.sleep(45)
        assert cluster.create_client("singapore").retry_command("GET", "{s}k") == "value"
        replies = [client.send_command(*words) for words in (["GET", "{s}k"], ["SET", "{s}k", "new"], ["GET", "{missing}k"])]
        is_serving = not all(isinstance(reply, ReplyError) for reply in replies)
        status_code = OperatorCluster.send_get(cluster, "tokyo", "/readyz/serving")[0]
        metric = re.search(r"^sunkv_ready .*", OperatorCluster.send_get(cluster, "tokyo", "/metrics")[1], re.M)[0]
        return (status_code == 200) == is_serving, f"expected 200 only while commands succeed; got {status_code}, {metric}, and {[str(reply)[:30] for reply in replies]}"


if __name__ == "__main__":
    try:
        is_kept, summary = check_promise()
    except Exception as error:
        traceback.print_exc()
        print(f"setup failed: {error!r}")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
