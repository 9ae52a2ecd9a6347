"""Hocuspocus works with the guide's configuration, and a failover only delays or refuses requests.

Trigger: users of one server edit and close documents while the node that leads their shard crashes. The server's own node stays up.
Cause: the extension's lock gets UNKNOWN or UNAVAILABLE. The extension takes every error reply for "another instance is storing this
document", skips onStoreDocument, and unloads the document. The control omits the crash. `--valkey` kills and restarts a Valkey instead.
"""

import json
import subprocess
import sys
import time
import traceback
from collections.abc import Callable
from contextlib import ExitStack

import harness

NODE_PROGRAM = r"""
const { Hocuspocus } = require('@hocuspocus/server'), { Redis } = require('@hocuspocus/extension-redis'), Y = require('yjs');
const { once } = require('node:events'), { setTimeout: sleep } = require('node:timers/promises');
const DOCUMENT_COUNT = 60, database = new Map();
const server = new Hocuspocus({
  quiet: true,
  extensions: [new Redis({ host: '127.0.0.1', port: Number(process.argv[1]), lockTimeout: 10_000 })],
  onLoadDocument: async ({ documentName, document }) => { if (database.has(documentName)) Y.applyUpdate(document, database.get(documentName)); },
  onStoreDocument: async ({ documentName, document }) => { database.set(documentName, Y.encodeStateAsUpdate(document)); },
});

(async () => {
  const names = Array.from({ length: DOCUMENT_COUNT }, (_, index) => `{acme}doc:${index}`);
  const connections = await Promise.all(names.map((name) => server.openDirectConnection(name)));
  console.log('open');
  let errorCount = 0;
  await Promise.all(connections.map(async (connection, index) => {
    await sleep(100 * index);
    await connection.transact((document) => document.getText('body').insert(0, 'text'));
    await connection.disconnect().catch(() => errorCount++);
  }));
  await sleep(15_000);
  const texts = await Promise.all(names.map(async (name) => (await server.openDirectConnection(name)).document.getText('body').toString()));
  console.log(JSON.stringify({ documentCount: DOCUMENT_COUNT, lostCount: texts.filter((text) => text !== 'text').length, errorCount }));
  process.exit(0);
})();
"""


def run_server(port: int, start_fault: Callable[[], None]) -> int:
    with subprocess.Popen(["node", "--eval", NODE_PROGRAM, str(port)], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline() == "open\n", process.stderr.read()
            time.sleep(1)
            start_fault()
            output, log = process.communicate(timeout=90)
        finally:
            process.kill()
    assert process.returncode == 0, log
    result = json.loads(output.splitlines()[-1])
    print(f"the server logged {log.count('Another instance is already storing')} times that another instance is storing a document; there is none")
    print(f"expected all {result['documentCount']} documents to have their edit when reopened; "
          f"got {result['lostCount']} empty documents, and {result['errorCount']} errors from disconnect()")
    return 1 if result["lostCount"] > result["errorCount"] else 0


def run_case(is_control: bool) -> int:
    if "--valkey" in sys.argv:
        with ExitStack() as stack:
            def restart_valkey() -> None:
                stack.close()
                time.sleep(5)
                stack.enter_context(harness.start_valkey(harness.BASE_PORT))

            stack.enter_context(harness.start_valkey(harness.BASE_PORT))
            return run_server(harness.BASE_PORT, restart_valkey)
    with harness.start_dev_cluster("--node-flag=--cache-mib=64") as cluster:
        cluster.run_admin("tokyo", "shard", "create", "acme")
        cluster.pin_shard("acme", "tokyo")
        return run_server(cluster.get_port("frankfurt"), lambda: None if is_control else cluster.start_fault("kill", "tokyo-1", 10))


if __name__ == "__main__":
    try:
        sys.exit(run_case("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
