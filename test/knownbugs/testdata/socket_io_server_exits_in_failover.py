"""Socket.IO servers with the Redis Streams adapter and connection state recovery exit during a failover in another region.

Trigger: the leader of the shard "default" is killed, and a user disconnects from a server in another region meanwhile.
Cause: the adapter's persistSession does not handle the promise of its SET. The node answers UNKNOWN, TRYAGAIN or UNAVAILABLE after 1.8 s
(internal/redis/server/pipeline.go), which is shorter than a failover, and Node.js exits at an unhandled rejection.
The control kills no node.
"""

import subprocess
import sys
import traceback

import harness

NODE_PROGRAM = r'''
const { once } = require("node:events");
const { setTimeout: sleep } = require("node:timers/promises");
const Redis = require("ioredis");
const { createAdapter } = require("@socket.io/redis-streams-adapter");
const { Server } = require("socket.io");
const { io } = require("socket.io-client");
const [httpPort, nodePort] = process.argv.slice(1).map(Number);
(async () => {
  const redis = new Redis(nodePort, "127.0.0.1", { autoResendUnfulfilledCommands: false, socketTimeout: 10000 }).on("error", () => {});
  const server = new Server({ adapter: createAdapter(redis), connectionStateRecovery: {} });
  server.attach(require("node:http").createServer().listen(httpPort, "127.0.0.1"));
  const users = Array.from({ length: 10 }, () => io(`http://127.0.0.1:${httpPort}`, { transports: ["websocket"], forceNew: true, reconnection: false }));
  await Promise.all(users.map((user) => once(user, "connect")));
  await sleep(1000);
  console.log("ready");
  await once(process.stdin, "data");
  for (const user of users) {
    user.io.engine.close();
    await sleep(100);
  }
  await sleep(6000);
  process.exit(0);
})();
'''


def run_case(is_control: bool) -> tuple[bool, str]:
    with harness.start_dev_cluster() as cluster:
        assert cluster.create_client("tokyo").retry_command("SET", "key", 0) == "OK"
        cluster.pin_shard("default", "tokyo")
        command = ["node", "-e", NODE_PROGRAM, str(harness.BASE_PORT + 58), str(cluster.get_port("frankfurt"))]
        program = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        try:
            assert program.stdout.readline() == "ready\n", program.stderr.read()
            if not is_control:
                cluster.start_fault("kill", "tokyo", 20)
            errors = [line for line in program.communicate("\n", timeout=60)[1].splitlines() if "Error" in line][:2]
        finally:
            program.kill()
    assert program.returncode == 0 or errors
    return program.returncode == 0, f"expected the server in frankfurt to keep running; its exit status is {program.returncode}: {errors}"


if __name__ == "__main__":
    try:
        is_kept, summary = run_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
