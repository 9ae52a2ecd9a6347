"""A node-redis cluster client follows the first failure of a node, and never the second.

Trigger: tokyo-2 is restarted (SIGTERM, 4 s down), as in an upgrade. Later it becomes silent (SIGSTOP). The client then sends
that node's slots to it forever, although CLUSTER SLOTS names the substitute.
Cause: encodeMigrations (internal/redis/server/libraries.go) uses the CRC of the change as the id of the SMIGRATED push.
The same change has the same id each time, and node-redis discards every id that it has seen.
The control omits the restart.
"""

import signal
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import contextmanager
from pathlib import Path

import harness

NODE_PROGRAM = r'''
const { createCluster } = require("redis");
const { setTimeout: sleep } = require("node:timers/promises");
(async () => {
  const client = await createCluster({ rootNodes: [{ url: `redis://${process.argv[1]}` }] }).on("error", () => {}).connect();
  for await (const _ of require("node:readline").createInterface({ input: process.stdin })) {
    const writes = Array.from({ length: 20 }, (_, index) => Promise.race([client.incr(`{w${index}}count`).then(() => true, () => false), sleep(8000, false)]));
    console.log((await Promise.all(writes)).filter(Boolean).length);
  }
})();
'''


@contextmanager
def start_cluster(tokyo_node_count: int):
    """Run tokyo_node_count nodes in tokyo, and one each in singapore and mumbai."""
    names = ["tokyo-1", "singapore-1", "mumbai-1"] + [f"tokyo-{number}" for number in range(2, tokyo_node_count + 1)]
    with tempfile.TemporaryDirectory() as directory:
        cluster = harness.ProcessCluster(Path(directory))
        try:
            for index, name in enumerate(names):
                cluster.start_node(name, harness.BASE_PORT + 3 * index)
            time.sleep(3)
            cluster.run_admin("tokyo", "init", "--nodes", len(names))
            if not harness.wait_until(lambda: all(map(cluster.is_ready, names)), 60):
                raise TimeoutError("the nodes were not ready within 60 s")
            yield cluster
        finally:
            cluster.stop_nodes(*cluster.processes)


def count_successful_writes(program: subprocess.Popen) -> int:
    print(file=program.stdin, flush=True)
    return int(program.stdout.readline())


def run_case(is_control: bool) -> tuple[bool, str]:
    with start_cluster(2) as cluster:
        for index in range(20):
            assert cluster.create_client("tokyo").retry_command("SET", f"{{w{index}}}count", 0) == "OK"
        program = subprocess.Popen(["node", "-e", NODE_PROGRAM, f"127.0.0.1:{cluster.get_port('tokyo')}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            assert count_successful_writes(program) == 20
            if not is_control:
                cluster.stop_nodes("tokyo-2", signal_number=signal.SIGTERM)
                time.sleep(4)
                cluster.start_node("tokyo-2")
                assert harness.wait_until(lambda: cluster.is_ready("tokyo-2"), 60)
                time.sleep(8)
                assert count_successful_writes(program) == 20
            cluster.processes["tokyo-2"].send_signal(signal.SIGSTOP)
            time.sleep(30)
            success_count = count_successful_writes(program)
        finally:
            program.kill()
    return success_count == 20, f"expected 20 writes to succeed 30 s after tokyo-2 became silent; got {success_count}"


if __name__ == "__main__":
    try:
        is_kept, summary = run_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
