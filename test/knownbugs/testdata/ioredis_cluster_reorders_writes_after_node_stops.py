"""After a node stops, an ioredis Cluster that only writes keeps its slot map, and its writes take effect out of order.

Trigger: tokyo-3 gets SIGTERM. 15 s later the client sends SET k first and SET k second together. Both get OK, and k has the value first.
Cause: only a read gets MOVED (executeWithAssumedMap, internal/redis/server/redirect.go), so this client never fetches the map.
ioredis sends each command of the stopped node's slots to a random node, and every node runs it.
The control stops no node.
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
const Redis = require("ioredis");
(async () => {
  const client = new Redis.Cluster([`redis://${process.argv[1]}`], {
    retryDelayOnFailover: 0, redisOptions: { autoResendUnfulfilledCommands: false, socketTimeout: 5000 },
  });
  await client.on("error", () => {}).ping();
  let writeCount = 0, reorderedCount = 0;
  setInterval(() => client.set(`{w${writeCount++ % 20}}key`, 0).catch(() => {}), 20);
  // A separate client verifies the values, because a read of the Cluster could get MOVED.
  const reader = new Redis(`redis://${process.argv[1]}`);
  console.log("ready");
  await require("node:events").once(process.stdin, "data");
  const deadline = Date.now() + 40000;
  let pairCount = 0;
  for (let index = 0; index < 2000 && Date.now() < deadline; index++) {
    const key = `{w${index % 20}}pair${index}`;
    try {
      await Promise.all([client.set(key, "first"), client.set(key, "second")]);
      reorderedCount += (await reader.get(key)) === "first";
      pairCount++;
    } catch {} // A pair with a failed command has no defined result.
  }
  console.log(reorderedCount, pairCount, client.slots.some((nodes) => nodes[0] === process.argv[2]));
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
    with start_cluster(3) as cluster:
        for index in range(20):
            assert cluster.create_client("tokyo").retry_command("SET", f"{{w{index}}}key", 0) == "OK"
        addresses = [f"127.0.0.1:{cluster.get_port(name)}" for name in ("tokyo-1", "tokyo-3")]
        program = subprocess.Popen(["node", "-e", NODE_PROGRAM, *addresses], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            assert program.stdout.readline() == "ready\n"
            time.sleep(4)
            if not is_control:
                cluster.stop_nodes("tokyo-3", signal_number=signal.SIGTERM)
            time.sleep(15)
            print(file=program.stdin, flush=True)
            reordered_count, pair_count, has_node = program.stdout.readline().split()
            assert int(pair_count) > 0, "no pair of SET commands was acknowledged"
        finally:
            program.kill()
    return reordered_count == "0", f"expected the later of two SET commands to remain; the earlier did in {reordered_count} of {pair_count} pairs (tokyo-3 is in the client's map: {has_node})"


if __name__ == "__main__":
    try:
        is_kept, summary = run_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
