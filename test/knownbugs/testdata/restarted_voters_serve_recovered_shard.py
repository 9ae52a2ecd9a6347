"""After a recovery, replaced nodes that restart together serve the old shard.

Trigger: the four nodes of two regions are stopped, empty nodes replace them at other addresses, and `sunkv recover` completes
without --force. The four old processes then start again with their data directories, while the nodes of the third region are down.
Cause: the old nodes are a majority of each other's witnesses, and none has stored the fence, so they verify each other's boots.
They return stale values, and acknowledge writes that the recovered shard lacks.
In the control, the third region keeps running.
"""

import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import contextmanager
from pathlib import Path

from harness import BASE_PORT, BINARY, REGIONS, ProcessCluster, ReplyError, wait_until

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
    with start_cluster(3, nodes_per_region=2) as cluster:
        survivors = [name for name in cluster.ports if name.startswith("tokyo")]
        replaced = [name for name in cluster.ports if name not in survivors]
        tokyo, old_client = cluster.create_client("tokyo"), cluster.create_client("mumbai")
        assert tokyo.retry_command("SET", "{s}k", "old") == "OK"
        assert old_client.retry_command("GET", "{s}k") == "old"
        time.sleep(2)
        cluster.terminate_nodes(*replaced)
        old_arguments = [cluster.processes[name].args for name in replaced]
        for name in replaced:
            cluster.start_node(name, cluster.ports[name] + 21, data_directory=f"{name}-new-machine")
        time.sleep(6)
        assert cluster.run_command("tokyo", "recover", "--yes")[0] == 0
        assert tokyo.retry_command("SET", "{s}k", "new") == "OK"
        assert cluster.wait_until_ready(*cluster.ports)
        if not IS_CONTROL:
            cluster.terminate_nodes(*survivors)
        old_processes = [subprocess.Popen(arguments, stderr=subprocess.DEVNULL) for arguments in old_arguments]
        try:
            old_reply = old_client.retry_command("GET", "{s}k", timeout=20)
            write_reply = old_client.retry_command("SET", "{s}later", "value", timeout=5)
            if not IS_CONTROL:
                for name in survivors:
                    cluster.start_node(name)
            time.sleep(6)
            later_reply = cluster.create_client("mumbai").retry_command("GET", "{s}later")
            assert not isinstance(later_reply, ReplyError), later_reply
        finally:
            for process in old_processes:
                process.kill()
                process.wait()
        is_kept = (old_reply == "new" or isinstance(old_reply, ReplyError)) and (write_reply != "OK" or later_reply == "value")
        return is_kept, (f"expected 'new' or an error at a restarted node, and no lost write; GET returned {old_reply!r}, "
                         f"SET returned {write_reply!r}, and that key later reads {later_reply!r}")


if __name__ == "__main__":
    try:
        is_kept, summary = check_promise()
    except Exception as error:
        traceback.print_exc()
        print(f"setup failed: {error!r}")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
