"""A block whose watched key has changed does not run.

Trigger: a client watches and reads a balance, its node gets a planned restart, another region adds 100, and the client then sends its block.
Cause: only `CLIENT SETINFO LIB-NAME` of ioredis or node-redis selects the refusal of WATCH. Other clients that replace their
connection silently run the block without its WATCH. The control omits the restart. `--valkey` closes the connections of a Valkey instead.
"""

import json
import signal
import subprocess
import sys
import time
import traceback
from collections.abc import Callable

import harness

NODE_PROGRAM = r"""
const { once } = require('node:events'), path = require('node:path');
const Redis = require('ioredis'), { createClient } = require('redis'), { GlideClient, Batch } = require('@valkey/valkey-glide');
const OlderRedis = require(require.resolve('ioredis', { paths: [path.dirname(require.resolve('@hocuspocus/extension-redis'))] }));
const host = '127.0.0.1', port = Number(process.argv[1]), url = `redis://${host}:${port}`, ignoreError = () => {};
const options = { host, port, autoResendUnfulfilledCommands: false, maxRetriesPerRequest: 0, socketTimeout: 5000, commandTimeout: 5000 };
const wrapClient = (client) => ({
  watchKey: (key) => client.watch(key), readKey: (key) => client.get(key), sendPing: () => client.ping(), runBlock: (key, value) => client.multi().set(key, value).exec(),
});
const openIoredis = async (Library, extra) => { const client = new Library({ ...options, ...extra }).on('error', ignoreError); await once(client, 'ready'); return wrapClient(client); };
const openers = {
  'ioredis 6.2': () => openIoredis(Redis),
  'ioredis 6.2, disableClientInfo': () => openIoredis(Redis, { disableClientInfo: true }),
  'ioredis 6.2, user without +@connection': () => openIoredis(Redis, { username: 'chat', password: 'secret' }),
  'ioredis 5.6 of Hocuspocus': () => openIoredis(OlderRedis),
  'node-redis 6.4, disableClientInfo': async () => wrapClient(await createClient({ url, disableClientInfo: true }).on('error', ignoreError).connect()),
  'GLIDE 2.6': async () => {
    const client = await GlideClient.createClient({ addresses: [{ host, port }], requestTimeout: 5000 });
    return { ...wrapClient(client), watchKey: (key) => client.watch([key]), runBlock: (key, value) => client.exec(new Batch(true).set(key, value), true) };
  },
};

(async () => {
  const states = await Promise.all(Object.entries(openers).map(async ([name, openClient], index) => {
    const client = await openClient(), key = `{acme}balance:${index}`;
    const isRefused = await client.watchKey(key).then(() => false, () => true);
    return { name, client, key, isRefused, balance: Number(await client.readKey(key)) };
  }));
  console.log('watching');
  await once(process.stdin, 'data');
  const outcomes = {};
  for (const { name, client, key, isRefused, balance } of states) {
    const outcome = isRefused ? 'WATCH refused' : await client.runBlock(key, String(balance + 1)).then((reply) => reply ? 'block ran' : 'block aborted', (error) => `error ${error.message}`);
    outcomes[name] = [key, outcome];
  }
  console.log(JSON.stringify(outcomes));
  process.exit(0);
})();
"""
KEYS = [f"{{acme}}balance:{index}" for index in range(6)]


def run_clients(port: int, other: harness.Client, interrupt_connections: Callable[[], None]) -> int:
    assert other.retry_command("ACL", "SETUSER", "chat", "on", ">secret", "~*", "+@read", "+@write", "+@transaction", "+info", "+ping") == "OK"
    assert harness.wait_until(lambda: harness.Client(port).send_command("AUTH", "chat", "secret") == "OK", 10)
    assert all(other.retry_command("SET", key, 0) == "OK" for key in KEYS)
    with subprocess.Popen(["node", "--eval", NODE_PROGRAM, str(port)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        try:
            while (line := process.stdout.readline()) != "watching\n":
                assert line, "the Node program ended before its WATCH"
            interrupt_connections()
            assert all(other.retry_command("SET", key, 100) == "OK" for key in KEYS)
            time.sleep(6)  # This exceeds each library's delay between reconnects.
            output = process.communicate("continue\n", timeout=60)[0]
        finally:
            process.kill()
    lost_names = []
    for name, (key, outcome) in json.loads(next(line for line in output.splitlines() if line.startswith("{"))).items():
        balance = other.retry_command("GET", key)
        print(f"{name}: {outcome}, balance {balance}")
        if balance == "1":
            lost_names.append(name)
    print(f"expected every balance to keep the acknowledged 100; got 1 with {len(lost_names)} of {len(KEYS)} clients: {lost_names}")
    return 1 if lost_names else 0


def run_case(is_control: bool) -> int:
    if "--valkey" in sys.argv:
        with harness.start_valkey(harness.BASE_PORT) as valkey:
            return run_clients(harness.BASE_PORT, valkey, lambda: valkey.send_command("CLIENT", "KILL", "TYPE", "normal"))
    with harness.start_process_cluster(3) as cluster:
        def restart_node() -> None:
            if not is_control:
                cluster.stop_nodes("tokyo-1", signal_number=signal.SIGTERM)
                cluster.start_node("tokyo-1")
                assert harness.wait_until(lambda: cluster.is_ready("tokyo-1"), 60)

        return run_clients(cluster.get_port("tokyo"), cluster.create_client("singapore"), restart_node)


if __name__ == "__main__":
    try:
        sys.exit(run_case("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
