"""A read of an ioredis Cluster returns a value that a later command of the same client wrote.

Trigger: the client sends GET and SET of one key without awaiting them while a node joins its region. Its requests to tokyo-1 take 1.5 s.
Cause: ioredis changes its slot map while the GET is unanswered, and the new node delays the SET by only 0.7 s.
--control has the same network delay, and adds no node. Needs node and NODE_PATH with ioredis.
"""

import json
import subprocess
import sys
import time

import harness

NODE_PROGRAM = """
const Redis = require("ioredis");
const net = require("node:net");
const { setTimeout: sleep } = require("node:timers/promises");
const [nodePort, proxyPort] = process.argv.slice(1).map(Number);
const host = "127.0.0.1", violations = [];
let delayMs = 0, readCount = 0;
// The proxy delays the requests of every connection except those that fetch the slot map.
net.createServer((downstream) => {
  const upstream = net.connect(nodePort, host).on("error", () => {});
  let isRefresher = false;
  upstream.pipe(downstream).on("error", () => {}).on("close", () => upstream.destroy()).on("data", (data) => {
    isRefresher ||= data.includes("refresher");
    setTimeout(() => upstream.write(data), isRefresher || data.includes("hello") ? 0 : delayMs);
  });
}).listen(proxyPort, host, async () => {
  const client = new Redis.Cluster([{ host, port: proxyPort }], {
    natMap: { [`${host}:${nodePort}`]: { host, port: proxyPort } },
    retryDelayOnFailover: 0, slotsRefreshInterval: 1000, clusterNodeRetryStrategy: () => 100,
    redisOptions: { autoResendUnfulfilledCommands: false, maxRetriesPerRequest: 0, socketTimeout: 5000 },
  });
  await client.on("error", () => {}).ping();
  delayMs = 1500;
  console.log("ready");
  process.stdin.on("data", () => {
    console.log(JSON.stringify([readCount, violations.length, violations[0]]));
    process.exit(0);
  });
  for (let number = 1; ; number++) {
    const key = `{w${number % 20}}key${number}`;
    client.get(key).then((value) => {
      readCount++;
      if (value !== null) violations.push(key);
    }, () => {});
    await sleep(2);
    // The read of this key was sent 20 iterations ago.
    client.set(`{w${number % 20}}key${number - 20}`, "later").catch(() => {});
  }
});
"""


def run_case(is_control: bool) -> tuple[bool, str]:
    with harness.start_process_cluster(3) as cluster:
        client = cluster.create_client("tokyo")
        assert all(client.retry_command("SET", f"{{w{index}}}key", 0) == "OK" for index in range(20))
        command = ["node", "-e", NODE_PROGRAM, str(client.port), str(harness.BASE_PORT + 50)]
        program = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            assert program.stdout.readline() == "ready\n"
            time.sleep(2)
            if not is_control:
                cluster.start_node("tokyo-2", harness.BASE_PORT + 9)
                assert harness.wait_until(lambda: cluster.is_ready("tokyo-2"), 30)
            time.sleep(6)
            read_count, violation_count, first_key = json.loads(program.communicate("\n", timeout=10)[0])
        finally:
            program.kill()
    assert read_count > 0
    return violation_count == 0, f"expected each of {read_count} reads to precede the later SET; {violation_count} returned its value (first key: {first_key})"


if __name__ == "__main__":
    try:
        is_correct, summary = run_case("--control" in sys.argv)
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_correct else 1)
