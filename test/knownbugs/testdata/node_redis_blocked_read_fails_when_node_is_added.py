"""Adding a node fails the blocked reads of a node-redis cluster client, also in slots that do not move.

Trigger: node-redis cluster clients wait in XREAD BLOCK 0, one stream each. A node joins their region. No fault.
Cause: the SMIGRATED push (internal/redis/server/libraries.go) makes node-redis wait 5 s for the source node's commands in flight, and
then fail them. sunkv keeps the blocked reads waiting meanwhile.
The control adds no node.
"""

import json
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
async function readEntry(client, index) {
  while (!(await client.xRead({ key: `{w${index}}events`, id: "1-0" }, { BLOCK: 0 })));
  return "entry";
}
(async () => {
  const clients = await Promise.all(Array.from({ length: 8 }, () => createCluster({ rootNodes: [{ url: `redis://${process.argv[1]}` }] }).on("error", () => {}).connect()));
  console.log("ready");
  console.log(JSON.stringify(await Promise.all(clients.map((client, index) => readEntry(client, index).catch((error) => error.message)))));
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


def run_case(is_control: bool) -> tuple[bool, str]:
    with start_cluster(2) as cluster:
        writer = cluster.create_client("tokyo")
        for index in range(8):
            assert writer.retry_command("XADD", f"{{w{index}}}events", "1-0", "type", "posted") == "1-0"
        program = subprocess.Popen(["node", "-e", NODE_PROGRAM, f"127.0.0.1:{cluster.get_port('tokyo')}"], stdout=subprocess.PIPE, text=True)
        try:
            assert program.stdout.readline() == "ready\n"
            time.sleep(2)
            if not is_control:
                cluster.start_node("tokyo-3", harness.BASE_PORT + 3 * len(cluster.ports))
                assert harness.wait_until(lambda: cluster.is_ready("tokyo-3"), 60)
            time.sleep(15)
            for index in range(8):
                assert writer.send_command("XADD", f"{{w{index}}}events", "2-0", "type", "posted") == "2-0"
            results = json.loads(program.stdout.readline())
        finally:
            program.kill()
    errors = [result for result in results if result != "entry"]
    return not errors, f"expected 8 blocked reads to return their entry; {len(errors)} failed: {set(errors)}"


if __name__ == "__main__":
    try:
        is_kept, summary = run_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
