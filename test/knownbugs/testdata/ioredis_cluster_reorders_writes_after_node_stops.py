"""Two pipelined writes of an ioredis Cluster take effect in reverse order after a node stops.

Trigger: one of three nodes gets SIGTERM. A client that has sent few commands then sends a large and then a small SET of one key together.
Cause: ioredis sends each command for the stopped node to a random one, and every node runs it.
--control stops no node. Needs node and NODE_PATH with ioredis.
"""

import json
import signal
import subprocess
import sys

import harness

NODE_PROGRAM = """
const Redis = require("ioredis");
const { once } = require("node:events");
(async () => {
  const client = new Redis.Cluster([`redis://127.0.0.1:${process.argv[1]}`], {
    retryDelayOnFailover: 0, redisOptions: { autoResendUnfulfilledCommands: false, socketTimeout: 5000 },
  });
  await client.on("error", () => {}).ping();
  await Promise.all(client.nodes().map((node) => node.ping()));
  console.log(client.nodes().length === 3 ? "ready" : "incomplete slot map");
  await once(process.stdin, "data");
  const acknowledgedKeys = [], deadline = Date.now() + 15000;
  for (let index = 0; index < 200 && Date.now() < deadline; index++) {
    const key = `{w${index % 20}}pair${index}`;
    await Promise.all([client.set(key, "first".repeat(40000)), client.set(key, "second")]).then(() => acknowledgedKeys.push(key), () => {});
  }
  process.stdout.write(JSON.stringify(acknowledgedKeys), () => process.exit(0));
})();
"""


def run_case(is_control: bool) -> tuple[bool, str]:
    with harness.start_process_cluster(3, 3) as cluster:
        client = cluster.create_client("tokyo")
        assert all(client.retry_command("SET", f"{{w{index}}}key", 0) == "OK" for index in range(20))
        program = subprocess.Popen(["node", "-e", NODE_PROGRAM, str(client.port)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            assert program.stdout.readline() == "ready\n"
            if not is_control:
                cluster.stop_nodes("tokyo-3", signal_number=signal.SIGTERM)
            keys = json.loads(program.communicate("\n", timeout=30)[0])
        finally:
            program.kill()
        assert keys
        reordered_count = sum(client.retry_command("GETRANGE", key, 0, 4) == "first" for key in keys)
    return reordered_count == 0, f"expected the later of two acknowledged SET commands to remain; the earlier did in {reordered_count} of {len(keys)} pairs"


if __name__ == "__main__":
    try:
        is_correct, summary = run_case("--control" in sys.argv)
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_correct else 1)
