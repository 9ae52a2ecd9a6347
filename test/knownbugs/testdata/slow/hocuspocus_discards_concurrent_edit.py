"""Hocuspocus works between two regions with the guide's configuration.

Trigger: a user in tokyo and one in frankfurt each edit the same document and close it, within half a second. No fault is needed.
Cause: the extension assumes that the owner of its store lock already has every edit. Between regions, an edit waits behind the lock's write on
the same connection, and then needs one and a half round trips. In the control the edits are 3 s apart.
`--valkey` runs the trigger on Valkey.
"""

import json
import subprocess
import sys
import traceback

import harness

NODE_PROGRAM = r"""
const { Hocuspocus } = require('@hocuspocus/server'), { Redis } = require('@hocuspocus/extension-redis'), Y = require('yjs');
const { setTimeout: sleep } = require('node:timers/promises');
const [firstPort, secondPort, extraDelayMs] = process.argv.slice(1).map(Number), DOCUMENT_COUNT = 40, database = new Map();
const servers = [firstPort, secondPort].map((port) => new Hocuspocus({
  quiet: true,
  extensions: [new Redis({ host: '127.0.0.1', port, lockTimeout: 10_000 })],
  onLoadDocument: async ({ documentName, document }) => { if (database.has(documentName)) Y.applyUpdate(document, database.get(documentName)); },
  onStoreDocument: async ({ documentName, document }) => { database.set(documentName, Y.encodeStateAsUpdate(document)); },
}));

async function editDocument(connection, word, delayMs) {
  await sleep(delayMs);
  await connection.transact((document) => document.getText('body').insert(0, word));
  await connection.disconnect();
}

(async () => {
  const names = Array.from({ length: DOCUMENT_COUNT }, (_, index) => `{acme}doc:${index}`);
  await Promise.all(names.map(async (name, index) => {
    await sleep(100 * index);
    const [first, second] = await Promise.all(servers.map((server) => server.openDirectConnection(name)));
    await Promise.all([editDocument(first, 'tokyo ', 2000 + extraDelayMs + 25 * (index - DOCUMENT_COUNT / 2) + 12), editDocument(second, 'frankfurt ', 2000)]);
  }));
  await sleep(12_000);
  const texts = await Promise.all(names.map(async (name) => (await servers[0].openDirectConnection(name)).document.getText('body').toString()));
  console.log(JSON.stringify(texts));
  process.exit(0);
})();
"""


def run_servers(*arguments: int) -> int:
    result = subprocess.run(["node", "--eval", NODE_PROGRAM, *map(str, arguments)], capture_output=True, text=True, timeout=100)
    assert result.returncode == 0, result.stderr
    texts = json.loads(result.stdout.splitlines()[-1])
    incomplete = [text for text in texts if sorted(text.split()) != ["frankfurt", "tokyo"]]
    print(f"expected all {len(texts)} documents to have both edits when reopened; got {len(incomplete)} with only one")
    return 1 if incomplete else 0


def run_case(is_control: bool) -> int:
    if "--valkey" in sys.argv:
        with harness.start_valkey(harness.BASE_PORT):
            return run_servers(harness.BASE_PORT, harness.BASE_PORT, 0)
    with harness.start_dev_cluster("--node-flag=--cache-mib=64") as cluster:
        cluster.run_admin("tokyo", "shard", "create", "acme")
        cluster.pin_shard("acme", "tokyo")
        return run_servers(cluster.get_port("tokyo"), cluster.get_port("frankfurt"), 3000 if is_control else 0)


if __name__ == "__main__":
    try:
        sys.exit(run_case("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
