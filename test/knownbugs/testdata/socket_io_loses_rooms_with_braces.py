"""Socket.IO's Redis adapter loses every broadcast to a room whose name has braces, such as "{acme}general".

Trigger: io.to("{acme}general").emit(...) at one server, with the room's user at another. No fault.
Cause: the adapter subscribes to the pattern "socket.io#/#*", and publishes to "socket.io#/#ROOM#". The braces put the channel in
another shard than the pattern (internal/redis/command/channel.go).
The control's room is "acme-general".
"""

import subprocess
import sys
import traceback

import harness

NODE_PROGRAM = r'''
const { once } = require("node:events");
const { setTimeout: sleep } = require("node:timers/promises");
const Redis = require("ioredis");
const { createAdapter } = require("@socket.io/redis-adapter");
const { Server } = require("socket.io");
const { io } = require("socket.io-client");
const [room, httpPort, ...nodePorts] = process.argv.slice(1);
(async () => {
  const [sender, receiver] = nodePorts.map((port) => new Server({ adapter: createAdapter(new Redis(+port, "127.0.0.1"), new Redis(+port, "127.0.0.1")) }));
  receiver.attach(require("node:http").createServer().listen(+httpPort, "127.0.0.1"));
  let receivedCount = 0;
  io(`http://127.0.0.1:${httpPort}`, { transports: ["websocket"] }).on("posted", () => receivedCount++);
  (await once(receiver, "connection"))[0].join(room);
  await sleep(3000);
  for (let index = 0; index < 10; index++) sender.to(room).emit("posted", index);
  await sleep(3000);
  console.log(receivedCount);
  process.exit(0);
})();
'''


def run_case(is_control: bool) -> tuple[bool, str]:
    room = "acme-general" if is_control else "{acme}general"
    with harness.start_process_cluster(3) as cluster:
        ports = [harness.BASE_PORT + 20, cluster.get_port("tokyo"), cluster.get_port("singapore")]
        received_count = int(subprocess.run(["node", "-e", NODE_PROGRAM, room, *map(str, ports)], stdout=subprocess.PIPE, timeout=60, check=True).stdout)
    return received_count == 10, f"expected 10 events in room {room} at the other server; got {received_count}"


if __name__ == "__main__":
    try:
        is_kept, summary = run_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
