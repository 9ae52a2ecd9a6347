"""An ioredis 5 Cluster with one channel misses shard messages when a node returns.

Trigger: 12 such clients with shardedSubscribers and the options of the guide's table. tokyo-2 gets SIGTERM, and starts again after 5 s.
Only messages that tokyo-1 accepted from 4 s after the stop on count. The control restarts no node.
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
const Redis = require("ioredis"), redisOptions = { autoResendUnfulfilledCommands: false, socketTimeout: 5000 };
(async () => {
  const publisher = new Redis(url, redisOptions), received = new Set(), accepted = [];
  for (let index = 0; index < 12; index++) {
    const subscriber = new Redis.Cluster([url], { shardedSubscribers: true, retryDelayOnFailover: 0, redisOptions }).on("error", () => {});
    await subscriber.on("smessage", (_, message) => received.add(Number(message))).ping();
    await subscriber.ssubscribe(`{w${index}}room`);
  }
  const start = Date.now();
  console.log("ready");
  printAtEnd(() => accepted.filter(([index, time]) => time > start + 9000 && time < Date.now() - 3000 && !received.has(index)).map(([, time]) => time - start));
  for (let index = 0; ; index++, await sleep(10)) await publisher.spublish(`{w${index % 12}}room`, index).then(() => accepted.push([index, Date.now()]), () => {});
})();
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
    return not result, f"expected every accepted message; {len(result)} are missing, published at {result[:1]} to {result[-1:]} ms"


if __name__ == "__main__":
    try:
        is_kept, summary = run_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
