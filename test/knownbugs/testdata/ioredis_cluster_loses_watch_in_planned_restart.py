"""The blocks of an ioredis Cluster that uses RESP2 run without their WATCH while a node is stopped, and overwrite other writes.

Trigger: new clients with `protocol: 2` increment counters through WATCH, GET and MULTI after one of three nodes has got SIGTERM.
Cause: ioredis sends WATCH and MULTI to random nodes, which cannot distinguish its connections from those of standalone clients.
--control stops no node. Needs node and NODE_PATH with ioredis.
"""

import json
import signal
import subprocess
import sys
import time

import harness

NODE_PROGRAM = """
const Redis = require("ioredis");
const { once } = require("node:events");
const { setTimeout: sleep } = require("node:timers/promises");
const [port, ...keys] = process.argv.slice(1);
const options = { retryDelayOnFailover: 0, redisOptions: { protocol: 2, autoResendUnfulfilledCommands: false, socketTimeout: 5000 } };
const result = { acknowledgedCount: 0, errorCount: 0 };
async function incrementCounter(client, key) {
  for (const deadline = Date.now() + 6000; Date.now() < deadline; ) {
    try {
      await client.watch(key);
      const value = Number(await client.get(key));
      await sleep(20 + 30 * Math.random());
      if (await client.multi().set(key, value + 1).exec()) result.acknowledgedCount++;
    } catch {
      result.errorCount++;
      await sleep(20);
    }
  }
}
(async () => {
  const clients = [...keys, ...keys, ...keys].map(() => new Redis.Cluster([`redis://127.0.0.1:${port}`], options).on("error", () => {}));
  for (const client of clients) {
    await client.ping();
    await Promise.all(client.nodes().map((node) => node.ping()));
  }
  console.log(clients.every((client) => client.nodes().length === 3) ? "ready" : "incomplete slot map");
  await once(process.stdin, "data");
  await Promise.all(clients.map((client, index) => incrementCounter(client, keys[index % keys.length])));
  console.log(JSON.stringify(result));
  process.exit(0);
})();
"""


def run_case(is_control: bool) -> tuple[bool, str]:
    with harness.start_process_cluster(3, 3) as cluster:
        client, keys = cluster.create_client("singapore"), [f"{{team{index}}}counter" for index in range(16)]
        assert all(client.retry_command("SET", key, 0) == "OK" for key in keys)
        program = subprocess.Popen(["node", "-e", NODE_PROGRAM, str(cluster.get_port("tokyo")), *keys], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            assert program.stdout.readline() == "ready\n"
            if not is_control:
                cluster.stop_nodes("tokyo-2", signal_number=signal.SIGTERM)
            time.sleep(0.1)
            result = json.loads(program.communicate("\n", timeout=30)[0])
        finally:
            program.kill()
        total = sum(int(client.retry_command("GET", key)) for key in keys)
    expected = result["acknowledgedCount"]
    assert expected > 0
    return total >= expected, f"expected a sum of at least {expected} acknowledged increments; got {total}, with {result['errorCount']} errors"


if __name__ == "__main__":
    try:
        is_correct, summary = run_case("--control" in sys.argv)
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_correct else 1)
