"""An SSUBSCRIBE of an ioredis 5 Cluster never settles on a healthy cluster, long after a node has returned.

Trigger: 20 clients have three channels each. tokyo-2 gets SIGTERM, and starts again after 5 s. 11 s later, each client subscribes to 12 new channels.
Each client has a channel of tokyo-2. The control restarts no node.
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
  const subscribers = [], pending = new Set(), computeSlot = require("cluster-key-slot");
  for (let index = 0; subscribers.length < 20; index++) {
    const subscriber = new Redis.Cluster([url], { shardedSubscribers: true, retryDelayOnFailover: 0, redisOptions }).on("error", () => {});
    await subscriber.ping();
    const channels = [0, 1, 2].map((offset) => `{w${3 * index + offset}}room`);
    const returningAddress = `127.0.0.1:${Number(process.argv[1]) + 9}`;
    if (!channels.some((channel) => subscriber.slots[computeSlot(channel)][0] === returningAddress)) { subscriber.disconnect(); continue; }
    for (const channel of channels) await subscriber.ssubscribe(channel);
    subscribers.push(subscriber);
  }
  console.log("ready");
  printAtEnd(() => [...pending]);
  await sleep(20000);
  subscribers.forEach(async (subscriber, clientIndex) => {
    pending.add(clientIndex);
    for (let index = 0; index < 12; index++) await subscriber.ssubscribe(`{new${index}}room`).catch(() => {});
    pending.delete(clientIndex);
  });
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
            time.sleep(29 if is_control else 24)
            result = json.loads(program.communicate("", timeout=30)[0])
        finally:
            program.kill()
    return not result, f"expected every SSUBSCRIBE to settle; {len(result)} of 20 clients still wait after 13 s"


if __name__ == "__main__":
    try:
        is_kept, summary = run_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
