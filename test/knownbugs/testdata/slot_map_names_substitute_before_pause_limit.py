"""After a pause of 0.8 s, a node overwrites the later writes that an ioredis Cluster has sent to its substitute.

Trigger: clients with the guide's options for order send SET first during the pause, and SET second 640 ms later.
Cause: CLUSTER SLOTS names the substitute after 600 ms of silence, but the resumed node refuses writes only from minPause, 1 s, on
(internal/redis/server/pause.go). The interval is short, so the script makes up to 6 attempts.
In the control, the pause lasts 0.3 s.
"""

import json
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
const { once } = require("node:events");
const { setTimeout: sleep } = require("node:timers/promises");
(async () => {
  const clients = [];
  for (let index = 0; index < 20; index++) {
    const client = new Redis.Cluster([`redis://${process.argv[1]}`], {
      retryDelayOnFailover: 0, slotsRefreshInterval: 1000, clusterNodeRetryStrategy: () => 100,
      redisOptions: { autoResendUnfulfilledCommands: false, maxRetriesPerRequest: 0, socketTimeout: 5000 },
    }).on("error", () => {});
    const keys = Array.from({ length: 20 }, (_, shardIndex) => `{w${shardIndex}}key${index}`);
    for (let round = 0; round < 5; round++) await Promise.all(keys.map((key) => client.set(key, "initial")));
    clients.push({ client, keys });
    await sleep(50);
  }
  console.log("ready");
  await once(process.stdin, "data");
  console.log(JSON.stringify(await Promise.all(clients.flatMap(({ client, keys }) => keys.map(async (key) => {
    const outcomes = await Promise.allSettled([client.set(key, "first"), sleep(640).then(() => client.set(key, "second"))]);
    return outcomes.every((outcome) => outcome.value === "OK") ? key : null;
  })))));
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
        reader = cluster.create_client("singapore")
        for index in range(20):
            assert reader.retry_command("SET", f"{{w{index}}}key", 0) == "OK"
        program = subprocess.Popen(["node", "-e", NODE_PROGRAM, f"127.0.0.1:{cluster.get_port('tokyo')}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            assert program.stdout.readline() == "ready\n"
            cluster.processes["tokyo-2"].send_signal(signal.SIGSTOP)
            time.sleep(0.1)
            print(file=program.stdin, flush=True)
            time.sleep(0.2 if is_control else 0.7)
            cluster.processes["tokyo-2"].send_signal(signal.SIGCONT)
            keys = list(filter(None, json.loads(program.stdout.readline())))
        finally:
            program.kill()
        reordered_count = sum(reader.retry_command("GET", key) == "first" for key in keys)
    return reordered_count == 0, f"expected the value second in the {len(keys)} keys whose SETs both got OK; {reordered_count} have the value first"


if __name__ == "__main__":
    try:
        for _ in range(6):
            is_kept, summary = run_case("--control" in sys.argv)
            if not is_kept:
                break
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
