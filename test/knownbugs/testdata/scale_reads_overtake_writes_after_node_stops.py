"""With scaleReads, the GET of an ioredis Cluster misses the SET of the same key that precedes it.

Trigger: scaleReads is "slave", the GET does not await the SET, and the slot's node has had a planned stop.
Cause: with the map of chooseSoleMaster, the writes for a lost node go to the master, and its reads to a replica.
The control sets scaleReads to "master".
"""

import signal
import subprocess
import sys
import time
import traceback

import harness

NODE_PROGRAM = r'''
const Redis = require("ioredis"), { setTimeout: sleep } = require("timers/promises");
const [port, scaleReads] = process.argv.slice(1), endTime = Date.now() + 12000;
const options = { scaleReads, retryDelayOnFailover: 0, redisOptions: { autoResendUnfulfilledCommands: false, socketTimeout: 5000 } };
let pairCount = 0, staleCount = 0;

Promise.all([..."abc".repeat(6)].map(async (tag, index) => {
  const client = new Redis.Cluster([{ host: "127.0.0.1", port: Number(port) }], options), key = `{${tag}}${index}`;
  for (let value = 1; Date.now() < endTime; value++, await sleep(20)) {
    const [write, read] = await Promise.allSettled([client.set(key, value), client.get(key)]);
    if (write.status === "rejected" || read.status === "rejected") continue;
    pairCount++;
    if (Number(read.value) !== value) staleCount++;
  }
})).then(() => {
  console.log(pairCount, staleCount);
  process.exit(0);
});
'''


def run_case(is_control: bool) -> tuple[bool, str]:
    with harness.start_process_cluster(3, 3) as cluster:
        time.sleep(5)
        process = subprocess.Popen(["node", "-e", NODE_PROGRAM, str(cluster.get_port("tokyo")), "master" if is_control else "slave"], stdout=subprocess.PIPE)
        try:
            time.sleep(4)
            cluster.stop_nodes("tokyo-2", signal_number=signal.SIGTERM)
            pair_count, stale_count = map(int, process.communicate(timeout=30)[0].split())
        finally:
            process.kill()
    return stale_count == 0, f"expected each GET to return the preceding SET's value; {stale_count} of {pair_count} returned an older one"


if __name__ == "__main__":
    try:
        is_kept, summary = run_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
