"""With the guide's options, commands of an ioredis 5 Cluster never settle after a node's planned restart.

Trigger: 10 clients await GET in a loop. tokyo-2 gets SIGTERM, and starts again after 5 s. The control restarts no node.
"""

import json
import signal
import subprocess
import sys
import time
import traceback

import harness

NODE_PROGRAM = r'''
const sleep = require("node:timers/promises").setTimeout, url = `redis://127.0.0.1:${process.argv[1]}`;
const printAtEnd = (getResult) => process.stdin.resume().on("end", () => { console.log(JSON.stringify(getResult())); process.exit(); });
const Redis = require("ioredis");
const createClient = () => new Redis.Cluster([url], {
  retryDelayOnFailover: 0, slotsRefreshInterval: 1000, clusterNodeRetryStrategy: () => 100,
  redisOptions: { autoResendUnfulfilledCommands: false, maxRetriesPerRequest: 0, socketTimeout: 5000 },
}).on("error", () => {});
const settleTimes = [];
for (let clientIndex = 0; clientIndex < 10; clientIndex++) (async () => {
  const client = createClient();
  for (let index = 0; ; index++, await sleep(10)) {
    await client.get(`{w${index % 12}}key`).catch(() => {});
    settleTimes[clientIndex] = Date.now();
  }
})();
console.log("ready");
printAtEnd(() => settleTimes.filter((time) => Date.now() - time > 15000).length);
'''


def run_case(is_control: bool) -> tuple[bool, str]:
    with harness.start_process_cluster(3, 3) as cluster:
        # Version 5 is not among the project's tools.
        subprocess.run(["npm", "install", "--prefix", cluster.directory, "ioredis@5.11.1"], check=True, capture_output=True)
        time.sleep(11)
        program = subprocess.Popen(["node", "-e", NODE_PROGRAM, str(cluster.get_port("tokyo-1"))], cwd=cluster.directory,
                                   stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            assert program.stdout.readline() == "ready\n"
            time.sleep(4)
            if not is_control:
                cluster.stop_nodes("tokyo-2", signal_number=signal.SIGTERM)
                time.sleep(5)
                cluster.start_node("tokyo-2")
            time.sleep(15)
            result = json.loads(program.communicate("", timeout=30)[0])
        finally:
            program.kill()
    return result == 0, f"expected each GET to settle within socketTimeout; {result} of 10 clients have awaited one for over 15 s"


if __name__ == "__main__":
    try:
        is_kept, summary = run_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
