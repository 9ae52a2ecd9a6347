"""Socket.IO's Redis Streams adapter works between regions.

Trigger: a server in tokyo broadcasts 50 messages a second to other rooms, and a client in frankfurt reconnects with connection state
recovery. sunkv has no fault.
Cause: the adapter repeats XRANGE until a reply is empty, up to 100 times. Each read of the stream's end waits for the appends in flight, and so
is never empty. The control has no such broadcasts. `--valkey` runs the trigger on Valkey.
"""

import json
import subprocess
import sys
import traceback

import harness

NODE_PROGRAM = r"""
const { Server } = require('socket.io'), { io } = require('socket.io-client'), Redis = require('ioredis');
const { createAdapter } = require('@socket.io/redis-streams-adapter'), { setTimeout: sleep } = require('node:timers/promises');
const [tokyoPort, frankfurtPort, httpPort, intervalMs] = process.argv.slice(1).map(Number), host = '127.0.0.1';
const createOptions = (port) => ({
  connectionStateRecovery: {}, adapter: createAdapter(new Redis({ host, port }), { streamName: '{acme}socket.io', sessionKeyPrefix: '{acme}session:' }),
});

(async () => {
  const tokyo = new Server(createOptions(tokyoPort));
  new Server(require('node:http').createServer().listen(httpPort, host), createOptions(frankfurtPort));
  const socket = io(`http://${host}:${httpPort}`, { transports: ['websocket'] }), waitForEvent = (name) => new Promise((resolve) => socket.once(name, resolve));
  await sleep(3000);
  if (intervalMs) setInterval(() => tokyo.to('other').emit('chat', 'text'), intervalMs);
  await sleep(3000);
  tokyo.emit('chat', 'hello');
  await waitForEvent('chat');
  const closedAt = Date.now();
  socket.io.engine.close();
  await Promise.race([waitForEvent('connect'), sleep(60_000)]);
  console.log(JSON.stringify([Date.now() - closedAt, socket.connected]));
  process.exit(0);
})();
"""


def run_servers(tokyo_port: int, frankfurt_port: int, interval_ms: int) -> int:
    command = ["node", "--eval", NODE_PROGRAM, *map(str, (tokyo_port, frankfurt_port, harness.BASE_PORT + 8, interval_ms))]
    elapsed_ms, is_connected = json.loads(subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=100, check=True).stdout.splitlines()[-1])
    print(f"expected the client to be connected again within 10 s; got connected={is_connected} after {elapsed_ms} ms")
    return 1 if elapsed_ms > 10_000 else 0


def run_case(is_control: bool) -> int:
    if "--valkey" in sys.argv:
        with harness.start_valkey(harness.BASE_PORT):
            return run_servers(harness.BASE_PORT, harness.BASE_PORT, 20)
    with harness.start_dev_cluster("--node-flag=--cache-mib=64", *(flag for flag in sys.argv[1:] if flag != "--control")) as cluster:
        cluster.run_admin("tokyo", "shard", "create", "acme")
        cluster.pin_shard("acme", "tokyo", "frankfurt")
        return run_servers(cluster.get_port("tokyo"), cluster.get_port("frankfurt"), 0 if is_control else 20)


if __name__ == "__main__":
    try:
        sys.exit(run_case("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
