"""A node can change its addresses, and the data is readable after all nodes have stopped and started.

Trigger: all nodes stop, and start on their intact disks at new addresses, as after a stop and start of cloud machines.
--join names three running nodes in different regions, which are not the voters of the shard }cluster.
Cause: a new address spreads only through a write to }cluster, and the voters of that shard know only each other's old
addresses. The join nodes know all new addresses, but do not pass them on. Half of the shards stay unavailable, and
`status` advises `node accept-loss` for nodes that run.
In the control, the addresses stay the same.
"""

import json
import os
import re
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


SHARD_COUNT = 20


def check_promise():
    with start_cluster(3, 2) as cluster:
        client, names = cluster.create_client("tokyo"), list(cluster.ports)
        for index in range(SHARD_COUNT):
            assert client.retry_command("SET", f"{{s{index}}}k", "value") == "OK"
        join_names = [name for name, indexes in cluster.get_catalog_indexes("tokyo").items() if 0 not in indexes]
        assert len(join_names) == 3
        cluster.terminate_nodes(*names)
        for name in names:
            cluster.ports[name] += 0 if IS_CONTROL else 18
        join_addresses = ",".join(f"127.0.0.1:{cluster.ports[name] + 2}" for name in join_names)
        for name in names:
            arguments = [*cluster.processes[name].args[:-1], join_addresses]
            for offset, flag in enumerate(("--client-address", "--admin-address", "--peer-address")):
                arguments[arguments.index(flag) + 1] = f"127.0.0.1:{cluster.ports[name] + offset}"
            cluster.processes[name] = subprocess.Popen(arguments, stderr=subprocess.DEVNULL)
        cluster.wait_until_ready(*names, timeout=90)
        replies = cluster.create_client(join_names[0]).send_pipeline([("GET", f"{{s{index}}}k") for index in range(SHARD_COUNT)])
        codes = sorted({warning["code"] for warning in cluster.get_status(join_names[0])["warnings"]})
        return replies.count("value") == SHARD_COUNT, f"expected {SHARD_COUNT} readable shards within 90 s; got {replies.count('value')}, and the warnings {codes}"


if __name__ == "__main__":
    try:
        is_kept, summary = check_promise()
    except Exception as error:
        traceback.print_exc()
        print(f"setup failed: {error!r}")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
