"""After a node is added, an ioredis Cluster gets each message of the moved shard channels twice, indefinitely.

Trigger: an ioredis Cluster with the documented options reads keys and has SSUBSCRIBE subscriptions. A node joins its region.
Cause: Valkey ends the shard subscriptions of a slot that moves, and ioredis relies on that: it subscribes at the new owner
and sends no SUNSUBSCRIBE to the old one. sunkv (internal/redis/server/subscribe.go) keeps the old subscription.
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
const Redis = require("ioredis");
(async () => {
  const client = new Redis.Cluster([`redis://${process.argv[1]}`], {
    shardedSubscribers: true, retryDelayOnFailover: 0, redisOptions: { autoResendUnfulfilledCommands: false, socketTimeout: 5000 },
  });
  await client.on("error", () => {}).ping();
  const messageCounts = {};
  client.on("smessage", (channel) => messageCounts[channel]++);
  for (let index = 0; index < 20; index++) {
    messageCounts[`{w${index}}typing`] = 0;
    await client.ssubscribe(`{w${index}}typing`);
  }
  let readCount = 0;
  setInterval(() => client.get(`{w${readCount++ % 20}}key`).catch(() => {}), 20);
  console.log("ready");
  process.stdin.on("data", () => console.log(JSON.stringify(Object.values(messageCounts))));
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
        program = subprocess.Popen(["node", "-e", NODE_PROGRAM, f"127.0.0.1:{cluster.get_port('tokyo')}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            assert program.stdout.readline() == "ready\n"
            if not is_control:
                cluster.start_node("tokyo-3", harness.BASE_PORT + 3 * len(cluster.ports))
                assert harness.wait_until(lambda: cluster.is_ready("tokyo-3"), 60)
            time.sleep(20)
            publisher = cluster.create_client("singapore")
            for index in range(20):
                assert isinstance(publisher.send_command("SPUBLISH", f"{{w{index}}}typing", "ada"), int)
            time.sleep(2)
            print(file=program.stdin, flush=True)
            message_counts = json.loads(program.stdout.readline())
        finally:
            program.kill()
    return set(message_counts) == {1}, f"expected one message on each of 20 channels; got {message_counts}"


if __name__ == "__main__":
    try:
        is_kept, summary = run_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
