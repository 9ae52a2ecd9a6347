"""An idle ioredis Cluster rejects its next commands after a completed planned restart, although all nodes are healthy.

Trigger: the client has the options of 50749f6's guide. One of three nodes restarted 10 s before its next commands.
Cause: chooseSoleMaster (internal/redis/server/random_routing.go) gives it one master, which ioredis removes when that connection closes.
The control omits the restart.
"""

import json
import signal
import subprocess
import sys
import time
import traceback

import harness

NODE_PROGRAM = r'''
const Redis = require("ioredis"), { once } = require("events");
const nodes = process.argv.slice(1).map(port => ({ host: "127.0.0.1", port: Number(port) })), errors = {};
const options = { retryDelayOnFailover: 0, redisOptions: { autoResendUnfulfilledCommands: false, socketTimeout: 5000 } };
const sendCommands = client => [..."abc"].flatMap(tag => [client.incr(`{${tag}}count`), client.publish(`{${tag}}channel`, "message")]);

(async () => {
  const clients = Array.from({ length: 30 }, () => new Redis.Cluster(nodes, options));
  await Promise.all(clients.flatMap(sendCommands));
  console.log("ready");
  await once(process.stdin, "data");
  await Promise.all(clients.flatMap(sendCommands).map(result => result.catch(error => errors[error.message] = (errors[error.message] ?? 0) + 1)));
  console.log(JSON.stringify(errors));
  process.exit(0);
})();
'''


def run_case(is_control: bool) -> tuple[bool, str]:
    with harness.start_process_cluster(3, 3) as cluster:
        time.sleep(5)
        ports = [str(cluster.get_port(f"tokyo-{number}")) for number in (1, 2, 3)]
        process = subprocess.Popen(["node", "-e", NODE_PROGRAM, *ports], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            assert process.stdout.readline() == "ready\n", "the clients' first commands failed"
            if not is_control:
                cluster.stop_nodes("tokyo-2", signal_number=signal.SIGTERM)
                cluster.start_node("tokyo-2")
            assert harness.wait_until(lambda: cluster.is_ready("tokyo-2"), 30), "tokyo-2 was not ready within 30 s"
            time.sleep(10)
            errors = json.loads(process.communicate("continue\n", timeout=30)[0])
        finally:
            process.kill()
    return not errors, f"expected no error in 180 commands, 10 s after all nodes were ready; got {errors}"


if __name__ == "__main__":
    try:
        is_kept, summary = run_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
