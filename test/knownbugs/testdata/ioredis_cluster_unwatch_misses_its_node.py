"""Without a fault, an ioredis Cluster's blocks fail after WATCH and UNWATCH.

Trigger: WATCH a, UNWATCH, and then either a block in another shard, or SET a and a block in the same shard.
The control ends each WATCH with a block instead of UNWATCH.
"""

import json
import subprocess
import sys
import time
import traceback

import harness

NODE_PROGRAM = r'''
const sleep = require("node:timers/promises").setTimeout, url = `redis://127.0.0.1:${process.argv[1]}`;
const printAtEnd = (getResult) => process.stdin.resume().on("end", () => { console.log(JSON.stringify(getResult())); process.exit(); });
const Redis = require("ioredis");
const client = new Redis.Cluster([url], {
  retryDelayOnFailover: 0, slotsRefreshInterval: 1000, clusterNodeRetryStrategy: () => 100,
  redisOptions: { autoResendUnfulfilledCommands: false, maxRetriesPerRequest: 0, socketTimeout: 5000 },
}).on("error", () => {});
(async () => {
  const outcomes = {};
  for (let index = 0; index < 12; index++) await client.set(`{w${index}}a`, 0);
  for (const isSameShard of [true, false]) for (let index = 0; index < 60; index++) {
    const key = `{w${index % 12}}a`;
    const runTransactions = async () => {
      await client.watch(key);
      await (process.argv[2] === "True" ? client.multi().get(key).exec() : client.unwatch());
      await client.set(key, index);
      return (await client.multi().incr(`{w${(index + !isSameShard) % 12}}count`).exec()) ? "ok" : "null";
    };
    const outcome = await runTransactions().catch((error) => error.message.split(" ")[0]);
    outcomes[outcome] = (outcomes[outcome] ?? 0) + 1;
  }
  console.log("ready");
  printAtEnd(() => outcomes);
})();
'''


def run_case(is_control: bool) -> tuple[bool, str]:
    with harness.start_process_cluster(3, 3) as cluster:
        time.sleep(11)
        program = subprocess.Popen(["node", "-e", NODE_PROGRAM, str(cluster.get_port("tokyo-1")), str(is_control)], cwd=cluster.directory,
                                   stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            assert program.stdout.readline() == "ready\n"

            result = json.loads(program.communicate("", timeout=30)[0])
        finally:
            program.kill()
    return set(result) <= {"ok", "null", "UNAVAILABLE"}, f"expected each block to run or to be retryable, as in Valkey; the outcomes are {result}"


if __name__ == "__main__":
    try:
        is_kept, summary = run_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
