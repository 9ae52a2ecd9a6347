"""An ioredis Cluster gets shard messages twice if one node is added and another stops.

Trigger: tokyo has three nodes. tokyo-4 joins, and tokyo-2 gets SIGTERM STOP_DELAY seconds after tokyo-4 is ready.
Cause: mayOverlapSubscriptions is false if the last change removed a node, although the overlap of the change before continues.
--control waits 6 s before the stop. Needs node and NODE_PATH with ioredis.
"""

import json
import os
import signal
import subprocess
import sys
import time

import harness

STOP_DELAY = float(os.environ.get("STOP_DELAY", "0"))
PROGRAM = """
const Redis = require('ioredis');
const [port, publisherPort] = process.argv.slice(1).map(Number);
(async () => {
  const client = new Redis.Cluster([{ host: '127.0.0.1', port }], {
    shardedSubscribers: true, retryDelayOnFailover: 0, slotsRefreshInterval: 1000, clusterNodeRetryStrategy: () => 100,
    redisOptions: { autoResendUnfulfilledCommands: false, maxRetriesPerRequest: 0, socketTimeout: 5000 },
  });
  await client.on('error', () => {}).ping();
  const received = new Set(), counts = { sent: 0, duplicates: 0 };
  client.on('smessage', (channel, message) => received.has(message) ? counts.duplicates++ : received.add(message));
  const channels = Array.from({ length: 40 }, (_, index) => `{team${index}}typing`);
  for (const channel of channels) await client.ssubscribe(channel);
  const publisher = new Redis({ host: '127.0.0.1', port: publisherPort, autoResendUnfulfilledCommands: false });
  const timer = setInterval(() => channels.forEach(channel => publisher.spublish(channel, counts.sent++).catch(() => {})), 50);
  console.log('ready');
  process.stdin.on('data', () => {
    clearInterval(timer);
    setTimeout(() => console.log(JSON.stringify({ ...counts, lost: counts.sent - received.size })), 1000);
  });
})();
"""


def wait_for_node(cluster, name: str) -> None:
    if not harness.wait_until(lambda: cluster.is_ready(name), 60):
        raise TimeoutError(f"{name} was not ready within 60 s")


def main() -> int:
    with harness.start_process_cluster(3) as cluster:
        for number in (2, 3):
            cluster.start_node(f"tokyo-{number}", harness.BASE_PORT + 3 * len(cluster.ports))
            wait_for_node(cluster, f"tokyo-{number}")
        time.sleep(5)
        ports = [str(cluster.get_port(region)) for region in ("tokyo", "singapore")]
        program = subprocess.Popen(["node", "-e", PROGRAM, *ports], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            if program.stdout.readline() != "ready\n":
                raise RuntimeError("the client did not subscribe")
            cluster.start_node("tokyo-4", harness.BASE_PORT + 3 * len(cluster.ports))
            wait_for_node(cluster, "tokyo-4")
            time.sleep(6 if "--control" in sys.argv else STOP_DELAY)
            cluster.stop_nodes("tokyo-2", signal_number=signal.SIGTERM)
            time.sleep(4)
            print(file=program.stdin, flush=True)
            counts = json.loads(program.stdout.readline())
        finally:
            program.kill()
            program.wait()
    print(f"expected no duplicates; got {counts}")
    return 1 if counts["duplicates"] else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
