"""A Socket.IO server with the Redis Streams adapter and connection state recovery exits during an outage of over 1.8 s.

Trigger: two of three regions are killed, and a user then disconnects from a server in the third.
Cause: the adapter's persistSession ignores the promise of its SET, which fails at its deadline, and Node.js exits at an unhandled rejection.
--control kills no node. Needs node and NODE_PATH with ioredis, socket.io, socket.io-client and the adapter.
"""

import subprocess
import sys
import time

import harness

NODE_PROGRAM = """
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
  const user = io(`http://127.0.0.1:${httpPort}`, { transports: ["websocket"], reconnection: false });
  await once(user, "connect");
  await sleep(1000);
  console.log("ready");
  await once(process.stdin, "data");
  user.io.engine.close();
  await sleep(12000);
  process.exit(0);
})();
"""


def run_case(is_control: bool, is_node_crash: bool) -> tuple[bool, str]:
    case_name, error_names = ("node crash", ("AbortError", "MaxRetries")) if is_node_crash else ("outage", ("ReplyError", "SimpleError [ReplyError]"))
    with harness.start_process_cluster(3) as cluster:
        assert cluster.create_client("tokyo").retry_command("SET", "key", 0) == "OK"
        command = ["node", "-e", NODE_PROGRAM, str(harness.BASE_PORT + 50), str(cluster.get_port("mumbai"))]
        program = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        try:
            assert program.stdout.readline() == "ready\n"
            if not is_control:
                cluster.stop_nodes("tokyo-1", "singapore-1")
            print(file=program.stdin, flush=True)
            if is_node_crash and not is_control:
                time.sleep(1)
                cluster.stop_nodes("mumbai-1")
                cluster.start_node("mumbai-1")
            errors = [line for line in program.communicate(timeout=30)[1].splitlines() if line.startswith(error_names)]
        finally:
            program.kill()
    assert program.returncode == 0 or errors
    return program.returncode == 0, f"{case_name}: exit status {program.returncode} {errors[:1]}"


def report_case(is_node_crash: bool) -> int:
    """Runs one case, prints its summary and returns the script's exit status."""
    try:
        is_correct, summary = run_case("--control" in sys.argv, is_node_crash)
    except Exception as error:
        print(f"setup failed: {error!r}")
        return 2
    print(f"expected the server to keep running; {summary}")
    return 0 if is_correct else 1


if __name__ == "__main__":
    sys.exit(report_case(is_node_crash=False))
