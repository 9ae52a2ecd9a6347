"""A Socket.IO server with the Redis Streams adapter loses the first broadcasts after its start, if they fall between two of its polls.

Trigger: no fault. The shard "default" is led from tokyo. 40 servers in frankfurt start 130 ms apart, and later one broadcast is sent.
Cause: until its first entry, the adapter repeats XREAD BLOCK 5000 from "$". readBlocking (internal/redis/server/blocking.go) replies null
from a state that is half a round trip old, and the next "$" is resolved half a round trip later.
The control sends an earlier broadcast as each server starts, so that every server continues from an id.
"""

import json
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
const [isControl, httpPort, senderPort, receiverPort] = process.argv.slice(1).map(Number);
const createServer = (port, path) => new Server({ path, adapter: createAdapter(new Redis(port, "127.0.0.1")) });
(async () => {
  const sender = createServer(senderPort, "/sender"), listener = require("node:http").createServer().setMaxListeners(0).listen(httpPort, "127.0.0.1");
  const countByEvent = { first: 0, second: 0 };
  await Promise.all(Array.from({ length: 40 }, async (_, index) => {
    await sleep(130 * index);
    createServer(receiverPort, `/server${index}`).attach(listener);
    const user = io(`http://127.0.0.1:${httpPort}`, { path: `/server${index}`, transports: ["websocket"], forceNew: true });
    await once(user.on("first", () => countByEvent.first++).on("second", () => countByEvent.second++), "connect");
    await sleep(1500);
    if (isControl) sender.emit("earlier");
  }));
  for (const event of ["first", "second"]) {
    await sleep(2000);
    sender.emit(event);
  }
  await sleep(3000);
  console.log(JSON.stringify(countByEvent));
  process.exit(0);
})();
'''


def run_case(is_control: bool) -> tuple[bool, str]:
    with harness.start_dev_cluster() as cluster:
        assert cluster.create_client("tokyo").retry_command("SET", "key", 0) == "OK"
        cluster.pin_shard("default", "tokyo")
        assert cluster.create_client("frankfurt").retry_command("GET", "key") == "0"
        arguments = [int(is_control), harness.BASE_PORT + 58, cluster.get_port("tokyo"), cluster.get_port("frankfurt")]
        counts = json.loads(subprocess.run(["node", "--no-warnings", "-e", NODE_PROGRAM, *map(str, arguments)], stdout=subprocess.PIPE, timeout=90, check=True).stdout)
    return counts == {"first": 40, "second": 40}, f"expected both broadcasts at the users of all 40 servers; got {counts}"


if __name__ == "__main__":
    try:
        is_kept, summary = run_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
