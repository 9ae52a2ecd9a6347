"""Standalone clients' short bursts of SET and PUBLISH are refused after another node restarts.

Trigger: tokyo-2 restarts. Standalone node-redis clients at tokyo-1 send 8 pairs per burst, in shards that frankfurt leads. Errors count from tokyo-2's readiness.
Cause: mayBeOvertaken limits the hold to 350 ms for any connection with mayFollowSlotMap, for 10 s after each change of the map.
--control omits the restart. Needs node and NODE_PATH with redis.
"""

import json
import subprocess
import sys
import time

import harness

NODE_PROGRAM = """
const { createClient } = require("redis"), [port, ...keys] = process.argv.slice(1), counts = {};
(async () => {
  const clients = await Promise.all(keys.map(() => createClient({ url: `redis://127.0.0.1:${port}` }).connect()));
  await Promise.all(clients.map((client, index) => client.get(keys[index])));
  console.log("ready");
  await require("node:events").once(process.stdin, "data");
  const endTime = Date.now() + 8000;
  await Promise.all(clients.map(async (client, index) => {
    const key = keys[index], count = counts[key] = { writeCount: 0, errorCount: 0 };
    for (; Date.now() < endTime; count.writeCount += 8) {
      const results = await Promise.allSettled(Array.from({ length: 8 }).flatMap(() => [client.set(key, "value"), client.publish(key, "text")]));
      count.errorCount += results.filter((result) => result.reason).length;
    }
  }));
  console.log(JSON.stringify(counts));
  process.exit(0);
})();
"""


def run_case(is_control: bool) -> dict:
    with harness.start_dev_cluster("--nodes-per-region", "2") as cluster:
        keys = ["key", "{foo}key", "{bar}key"]
        assert all(cluster.create_client("frankfurt").retry_command("SET", key, 0) == "OK" for key in keys)
        time.sleep(11)
        program = subprocess.Popen(["node", "-e", NODE_PROGRAM, str(cluster.get_port("tokyo")), *keys], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            assert program.stdout.readline() == "ready\n"
            if not is_control:
                cluster.start_fault("kill", "tokyo-2", 2)
            time.sleep(4)
            assert harness.wait_until(lambda: cluster.is_ready("tokyo-2"), 30)
            return json.loads(program.communicate("\n", timeout=60)[0])
        finally:
            program.kill()


if __name__ == "__main__":
    try:
        counts = run_case("--control" in sys.argv)
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
    print(f"expected no error; got {counts}")
    sys.exit(1 if any(count["errorCount"] for count in counts.values()) else 0)
