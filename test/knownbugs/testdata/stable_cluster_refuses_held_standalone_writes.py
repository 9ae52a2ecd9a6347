"""A standalone ioredis gets UNAVAILABLE for short bursts on a cluster without faults or slot changes.

Trigger: an ioredis Cluster connects once and disconnects. Standalone clients then send bursts of 8 SET and PUBLISH pairs to shards that frankfurt leads.
Cause: mayBeOvertaken tests whether another node owns the slot, not whether it has moved, and mayBeUnannouncedMaster keeps isStandalone false.
--control omits the Cluster. Needs node and NODE_PATH with ioredis 6.
"""

import json
import subprocess
import sys
import time

import harness

NODE_PROGRAM = """
const Redis = require("ioredis"), [port, mode, ...keys] = process.argv.slice(1), counts = {};
const address = { host: "127.0.0.1", port: Number(port) };
const variants = { default: {}, resp2: { protocol: 2 }, no_notifications: { maintNotifications: "disabled" } };
(async () => {
  if (mode == "trigger") {
    const cluster = new Redis.Cluster([address]);
    await Promise.all(keys.map((key) => cluster.get(key)));
    cluster.disconnect();
  }
  await new Promise((resolve) => setTimeout(resolve, 12000));
  await Promise.all(Object.entries(variants).flatMap(([name, options]) => keys.map(async (key) => {
    const client = new Redis({ ...address, ...options }), count = counts[`${name} ${key}`] = { pairCount: 0, errorCount: 0 };
    await client.get(key);
    for (const endTime = Date.now() + 12000; Date.now() < endTime; count.pairCount += 8) {
      const results = await Promise.allSettled(Array.from({ length: 8 }).flatMap(() => [client.set(key, "value"), client.publish(key, "text")]));
      count.errorCount += results.filter((result) => result.reason).length;
    }
  })));
  console.log(JSON.stringify(counts));
  process.exit(0);
})();
"""


def run_case(is_control: bool) -> dict:
    with harness.start_dev_cluster("--nodes-per-region", "2") as cluster:
        keys = ["{foo}key", "{bar}key"]
        assert all(cluster.create_client("frankfurt").retry_command("SET", key, 0) == "OK" for key in keys)
        time.sleep(2)
        command = ["node", "-e", NODE_PROGRAM, str(cluster.get_port("tokyo")), "control" if is_control else "trigger", *keys]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, timeout=60, check=True).stdout)


if __name__ == "__main__":
    try:
        counts = run_case("--control" in sys.argv)
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
    print(f"expected no error; got {counts}")
    sys.exit(1 if any(count["errorCount"] for count in counts.values()) else 0)
