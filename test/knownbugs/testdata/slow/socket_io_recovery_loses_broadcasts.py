"""Socket.IO's Redis Streams adapter works between regions.

Trigger: servers in tokyo and frankfurt each broadcast ten messages a second, and clients in frankfurt lose their WebSocket once and use
the adapter's connection state recovery. sunkv has no fault.
Cause: a server emits its own broadcast when XADD replies, which can be before its blocking read has returned earlier entries of other
regions. The client's offset is then past those entries. In the control, no client disconnects. `--valkey` runs the trigger on Valkey.
"""

import json
import statistics
import subprocess
import sys
import traceback

import harness

NODE_PROGRAM = r"""
const { Server } = require('socket.io'), { io } = require('socket.io-client'), Redis = require('ioredis');
const { createAdapter } = require('@socket.io/redis-streams-adapter'), { setTimeout: sleep } = require('node:timers/promises');
const [tokyoPort, frankfurtPort, httpPort, disconnectCount] = process.argv.slice(1).map(Number), host = '127.0.0.1', CLIENT_COUNT = 100;
const createOptions = (port) => ({
  connectionStateRecovery: {}, adapter: createAdapter(new Redis({ host, port }), { streamName: '{acme}socket.io', sessionKeyPrefix: '{acme}session:' }),
});

(async () => {
  const servers = { tokyo: new Server(createOptions(tokyoPort)), frankfurt: new Server(require('node:http').createServer().listen(httpPort, host), createOptions(frankfurtPort)) };
  const sentNames = [];
  const users = Array.from({ length: CLIENT_COUNT }, () => {
    const user = { names: new Set(), socket: io(`http://${host}:${httpPort}`, { transports: ['websocket'], forceNew: true }) };
    user.socket.on('chat', (name) => user.names.add(name)).on('connect', () => { user.connectedAt = Date.now(); });
    return user;
  });
  await sleep(4000);
  const endTime = Date.now() + 30_000;
  const broadcasts = Object.entries(servers).map(async ([region, server]) => {
    for (let number = 0; Date.now() < endTime; number++, await sleep(200 * Math.random())) {
      sentNames.push([`${region}-${number}`, Date.now()]);
      server.emit('chat', `${region}-${number}`);
    }
  });
  await sleep(5000);
  for (const user of users.slice(0, disconnectCount)) {
    user.closedAt = Date.now();
    user.socket.io.engine.close();
    await sleep(170);
  }
  await Promise.all(broadcasts);
  await sleep(8000);
  console.log(JSON.stringify(users.map(({ names, socket, closedAt, connectedAt }) => ({
    isComplete: !closedAt || socket.recovered, recoveryMs: closedAt ? connectedAt - closedAt : 0,
    lost: sentNames.filter(([name]) => !names.has(name)).map(([name, sentAt]) => [name, sentAt - closedAt, sentAt - connectedAt]),
  }))));
  process.exit(0);
})();
"""


def run_servers(tokyo_port: int, frankfurt_port: int, disconnect_count: int) -> int:
    command = ["node", "--eval", NODE_PROGRAM, *map(str, (tokyo_port, frankfurt_port, harness.BASE_PORT + 8, disconnect_count))]
    users = json.loads(subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=120, check=True).stdout.splitlines()[-1])
    complete = [user for user in users if user["isComplete"]]
    lost = [message for user in complete for message in user["lost"]]
    print(f"lost, with the ms from the disconnect and from the recovery to the broadcast: {lost[:12]}")
    print(f"expected every broadcast at the {len(complete)} clients that stayed or reported `recovered`; got {len(lost)} missing at "
          f"{sum(bool(user['lost']) for user in complete)} clients, and a median recovery of {statistics.median(user['recoveryMs'] for user in users):.0f} ms")
    return 1 if lost else 0


def run_case(is_control: bool) -> int:
    if "--valkey" in sys.argv:
        with harness.start_valkey(harness.BASE_PORT):
            return run_servers(harness.BASE_PORT, harness.BASE_PORT, 100)
    with harness.start_dev_cluster("--node-flag=--cache-mib=64") as cluster:
        cluster.run_admin("tokyo", "shard", "create", "acme")
        cluster.pin_shard("acme", "tokyo")
        return run_servers(cluster.get_port("tokyo"), cluster.get_port("frankfurt"), 0 if is_control else 100)


if __name__ == "__main__":
    try:
        sys.exit(run_case("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
