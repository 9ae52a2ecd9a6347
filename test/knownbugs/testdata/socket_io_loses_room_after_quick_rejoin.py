"""node-redis loses a subscription if its unsubscribe command crosses the confirmation, and it subscribes again at once.

Trigger: the client's event loop is busy while the confirmation arrives. It then unsubscribes, and subscribes again 50 ms later.
Cause: until the second confirmation, which takes a round trip, node-redis counts the channel as subscribed and sends no command.
--control subscribes again after 1 s. Needs node and NODE_PATH with redis.
"""

import subprocess
import sys

import harness

NODE_PROGRAM = """
const { createClient } = require("redis");
const { setTimeout: sleep } = require("node:timers/promises");
const [port, delayMs] = process.argv.slice(1).map(Number);
(async () => {
  const client = await createClient({ socket: { host: "127.0.0.1", port } }).connect();
  client.sSubscribe("room", () => {});
  await sleep(20);
  for (const end = Date.now() + 1000; Date.now() < end; );
  client.sUnsubscribe("room");
  await sleep(delayMs);
  await client.sSubscribe("room", () => {});
  await sleep(1000);
  console.log(await client.sPublish("room", "message"));
  process.exit(0);
})();
"""


def run_case(is_control: bool) -> tuple[bool, str]:
    with harness.start_dev_cluster() as cluster:
        count = int(subprocess.check_output(["node", "-e", NODE_PROGRAM, str(cluster.get_port("tokyo")), "1000" if is_control else "50"], timeout=30))
    return count == 1, f"expected one subscriber after the second subscription; got {count}"


if __name__ == "__main__":
    try:
        is_correct, summary = run_case("--control" in sys.argv)
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_correct else 1)
