"""An ioredis Cluster with RESP3 loses its WATCH if a crashed node restarts at once, and overwrites confirmed increments.

Trigger: tokyo has three nodes. Two clients per counter increment it with WATCH, GET and MULTI. tokyo-2 is killed and restarted at once.
Cause: the node never leaves the slot map, so findStopTime returns 0 and detectRandomRouting is false.
--control kills no node. RESTART_DELAY=1 or WARMUP_COUNT=60 also passes. Needs node and NODE_PATH with ioredis.
"""

import json
import os
import subprocess
import sys
import time

import harness

PROGRAM = """
const Redis = require('ioredis');
const { setTimeout: sleep } = require('timers/promises');
const [port, warmupCount] = process.argv.slice(1).map(Number);
const keys = Array.from({ length: 6 }, (_, index) => `{w${index}}counter`);
const result = { confirmed: 0, stored: 0, errors: 0 };
let isStopped = false;
process.stdin.on('data', () => isStopped = true);
async function connectClient() {
  const client = new Redis.Cluster([{ host: '127.0.0.1', port }], {
    retryDelayOnFailover: 0, redisOptions: { autoResendUnfulfilledCommands: false, socketTimeout: 5000 },
  }).on('error', () => {});
  for (const [firstSlot, lastSlot] of await client.cluster('SLOTS')) {
    const calculateSlot = require('ioredis/built/utils/calculateSlot');
    let index = 0;
    while (calculateSlot(`w${index}`) < firstSlot || calculateSlot(`w${index}`) > lastSlot) index++;
    for (let count = 0; count < warmupCount; count++) await client.get(`{w${index}}other`);
  }
  return client;
}
async function incrementCounter(client, key) {
  while (!isStopped) {
    try {
      await client.watch(key);
      const value = Number(await client.get(key));
      await sleep(20);
      const replies = await client.multi().set(key, value + 1).exec();
      if (replies?.[0][1] === 'OK') result.confirmed++;
    } catch {
      result.errors++;
      await sleep(50);
    }
  }
}
(async () => {
  const standalone = new Redis(port, '127.0.0.1');
  for (const key of keys) await standalone.set(key, 0);
  const clients = await Promise.all([...keys, ...keys].map(connectClient));
  console.log('ready');
  await Promise.all(clients.map((client, index) => incrementCounter(client, keys[index % keys.length])));
  for (const key of keys) result.stored += Number(await standalone.get(key));
  console.log(JSON.stringify(result));
})();
"""


def main() -> int:
    with harness.start_process_cluster(3, 3) as cluster:
        time.sleep(4)
        arguments = [str(cluster.get_port("tokyo")), os.environ.get("WARMUP_COUNT", "0")]
        program = subprocess.Popen(["node", "-e", PROGRAM, *arguments], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            if program.stdout.readline() != "ready\n":
                raise RuntimeError("the clients did not connect")
            time.sleep(4)
            if "--control" not in sys.argv:
                cluster.stop_nodes("tokyo-2")
                time.sleep(float(os.environ.get("RESTART_DELAY", "0")))
                cluster.start_node("tokyo-2")
            observer, node_counts = cluster.create_client("tokyo"), []
            for _ in range(70):
                node_counts.append(len({served[2][1] for served in observer.send_command("CLUSTER", "SLOTS")}))
                time.sleep(0.1)
            print("nodes in the slot map, every 100 ms:", "".join(map(str, node_counts)))
            print(file=program.stdin, flush=True)
            result = json.loads(program.stdout.readline())
        finally:
            program.kill()
            program.wait()
    print(f"expected stored >= confirmed; got {result}")
    return 1 if result["stored"] < result["confirmed"] else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
