"""An ioredis 5 Cluster gets shard messages twice when it fetches the map after a retention.

Trigger: tokyo-2 gets SIGTERM, and starts again after 5 s. Three clients reach tokyo-1 through a proxy with a one-way delay of 0, 5 or 30 ms,
and have slotsRefreshInterval 20000. The control restarts no node.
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
const net = require("node:net"), port = Number(process.argv[1]);
async function startProxy(delayMs) {
  const schedule = (action) => delayMs ? setTimeout(action, delayMs) : action();
  const forward = (source, target) => source.setNoDelay().on("error", () => {})
    .on("data", (data) => schedule(() => target.write(data))).on("close", () => schedule(() => target.end()));
  const proxyPort = port + 40 + delayMs;
  await new Promise((resolve) => net.createServer((client) => {
    const node = net.connect(port, "127.0.0.1");
    forward(client, node);
    forward(node, client);
  }).listen(proxyPort, "127.0.0.1", resolve));
  return proxyPort;
}
(async () => {
  const publisher = new Redis(url, redisOptions), results = [];
  for (const delayMs of [0, 5, 30]) {
    const natMap = { [`127.0.0.1:${port}`]: { host: "127.0.0.1", port: await startProxy(delayMs) } };
    const subscriber = new Redis.Cluster([url], { shardedSubscribers: true, retryDelayOnFailover: 0, slotsRefreshInterval: 20000, natMap, redisOptions });
    const result = { delayMs, receivedCount: 0, duplicateCount: 0, reorderedCount: 0 }, received = new Set(), lastIndexes = {};
    results.push(result);
    await subscriber.on("error", () => {}).on("smessage", (channel, message) => {
      result.receivedCount++;
      if (received.has(channel + message)) result.duplicateCount++;
      else if (Number(message) < lastIndexes[channel]) result.reorderedCount++;
      else lastIndexes[channel] = Number(message);
      received.add(channel + message);
    }).ping();
    await Promise.all(Array.from({ length: 12 }, (_, index) => subscriber.ssubscribe(`{w${index}}room`)));
    await sleep(1000);
  }
  console.log("ready");
  printAtEnd(() => results);
  for (let index = 0; ; index++, await sleep(5)) for (let room = 0; room < 12; room++) publisher.spublish(`{w${room}}room`, index).catch(() => {});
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
    assert all(client["receivedCount"] for client in result), result
    is_kept = not any(client["duplicateCount"] for client in result)
    return is_kept, f"expected no duplicate; got {result}"


if __name__ == "__main__":
    try:
        is_kept, summary = run_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
