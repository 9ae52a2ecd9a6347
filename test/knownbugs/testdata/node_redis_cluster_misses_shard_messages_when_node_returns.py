"""A node-redis cluster client silently misses shard messages when a node returns to its region.

Trigger: tokyo-2 is down while the client subscribes at tokyo-1. It then starts. No node or link fails while messages are published.
Cause: after SMIGRATED, node-redis drops its listeners at the old node before it subscribes at the new one, and that subscription
takes effect only when the publisher's region knows it. The control leaves tokyo-2 stopped.
"""

import subprocess
import sys
import time
import traceback

import harness

NODE_PROGRAM = r'''
const { createClient, createCluster } = require("redis"), { setTimeout: sleep } = require("timers/promises");
const [nearUrl, farUrl] = process.argv.slice(1).map(port => `redis://127.0.0.1:${port}`);
(async () => {
  let publishedCount = 0, errorCount = 0;
  const subscriber = await createCluster({ rootNodes: [{ url: nearUrl }] }).on("error", () => errorCount++).on("node-error", () => errorCount++).connect();
  const publisher = await createClient({ url: farUrl }).connect(), received = new Set();
  const channels = Array.from({ length: 10 }, (_, index) => `{w${index}}changes`);
  await Promise.all(channels.map(channel => subscriber.sSubscribe(channel, message => received.add(message))));
  for (const end = Date.now() + 16000; Date.now() < end; await sleep(20)) {
    await Promise.all(channels.map(channel => publisher.sPublish(channel, String(publishedCount++))));
  }
  await sleep(3000);
  console.log(publishedCount, received.size, errorCount);
  process.exit(0);
})();
'''


def run_case(is_control: bool) -> tuple[bool, str]:
    with harness.start_dev_cluster("--nodes-per-region", "2", "--node-flag=--cache-mib=64") as cluster:
        cluster.start_fault("kill", "tokyo-2", 0 if is_control else 12)
        time.sleep(6)
        ports = [str(cluster.get_port(region)) for region in ("tokyo", "frankfurt")]
        output = subprocess.run(["node", "-e", NODE_PROGRAM, *ports], stdout=subprocess.PIPE, timeout=60, check=True).stdout
    published_count, received_count, error_count = map(int, output.split())
    return received_count == published_count, f"expected {published_count} messages; got {received_count}, and {error_count} error events"


if __name__ == "__main__":
    try:
        is_kept, summary = run_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
