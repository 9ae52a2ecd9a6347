// Usage: node check_node_changes.js LIBRARY ADDRESS
// A cluster client and a standalone client count with their default options. Any other error than that of repeatIfClosed ends the process.
const assert = require("node:assert/strict");
const { setTimeout: sleep } = require("node:timers/promises");
const { SocketClosedUnexpectedlyError } = require("redis");
const { connectClient } = require("./connect.js");

const [library, address] = process.argv.slice(2);
let isInputOpen = true;

/**
 * node-redis rejects a command that crosses the close of its connection. A draining node has not run such a command.
 * @param {() => Promise<unknown>} send
 */
function repeatIfClosed(send) {
  return send().catch((error) => (error instanceof SocketClosedUnexpectedlyError ? send() : Promise.reject(error)));
}

/**
 * @param {any} client
 * @param {string} key
 */
async function countUntilInputEnds(client, key) {
  for (let count = 1; isInputOpen; count++) {
    assert.equal(await repeatIfClosed(() => client.incr(key)), count);
    assert.equal(await repeatIfClosed(() => client.get(key)), String(count));
    await sleep(Math.random() * 100);
  }
}

async function main() {
  const [cluster, standalone] = await Promise.all(["cluster", "standalone"].map((mode) => connectClient(library, mode, address)));
  process.stdin.on("end", () => (isInputOpen = false)).resume();
  const counters = Array.from({ length: 16 }, (_, index) => [
    countUntilInputEnds(cluster, `{w${index}}cluster${process.pid}`),
    countUntilInputEnds(standalone, `{w${index}}standalone${process.pid}`),
  ]);
  console.log("counting");
  await Promise.all(counters.flat());
  process.exit(0);
}

main();
