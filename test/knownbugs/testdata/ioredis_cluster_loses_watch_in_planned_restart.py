"""The block of an ioredis Cluster with RESP2 and no ready check runs without its WATCH, and overwrites another write.

Trigger: a node gets SIGTERM between the WATCH and the MULTI of clients with `protocol: 2` and `enableReadyCheck: false`.
Cause: ioredis sends the block to its master, which cannot distinguish that connection from a standalone client's.
--control stops no node. Needs node and NODE_PATH with ioredis.
"""

import signal
import subprocess
import sys
import time

import harness

NODE_PROGRAM = """
const Redis = require("ioredis");
const { once } = require("node:events");
const [port, ...keys] = process.argv.slice(1);
const options = { enableReadyCheck: false, retryDelayOnFailover: 0, redisOptions: { protocol: 2, autoResendUnfulfilledCommands: false } };
(async () => {
  const clients = keys.map(() => new Redis.Cluster([`redis://127.0.0.1:${port}`], options).on("error", () => {}));
  await Promise.all(clients.map((client) => once(client, "ready")));
  await Promise.all(clients.map((client, index) => Promise.all([...keys.map((key) => client.get(key)), client.watch(keys[index])])));
  console.log(clients.every((client) => client.nodes().length === 3) ? "ready" : "incomplete slot map");
  await once(process.stdin, "data");
  await Promise.all(clients.map((client) => Promise.race([once(client, "-node"), new Promise((resolve) => setTimeout(resolve, 10000))])));
  await Promise.allSettled(clients.map((client, index) => client.multi().set(keys[index], "stale").exec()));
  process.exit(0);
})();
"""


def run_case(is_control: bool) -> tuple[bool, str]:
    with harness.start_process_cluster(3, 3) as cluster:
        client, keys = cluster.create_client("singapore"), [f"{{team{index}}}key" for index in range(16)]
        assert all(client.retry_command("SET", key, "old") == "OK" for key in keys)
        # For a minute after a change of the slot map, nodes check the first blocks of every new connection.
        time.sleep(62)
        program = subprocess.Popen(["node", "-e", NODE_PROGRAM, str(cluster.get_port("tokyo")), *keys], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            assert program.stdout.readline() == "ready\n"
            assert all(client.retry_command("SET", key, "new") == "OK" for key in keys)
            print(file=program.stdin, flush=True)
            if not is_control:
                cluster.stop_nodes("tokyo-2", signal_number=signal.SIGTERM)
            assert program.wait(30) == 0
        finally:
            program.kill()
        stale_count = sum(client.retry_command("GET", key) == "stale" for key in keys)
    return stale_count == 0, f"expected all {len(keys)} blocks to fail after a change of their watched keys; {stale_count} ran"


if __name__ == "__main__":
    try:
        is_correct, summary = run_case("--control" in sys.argv)
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_correct else 1)
