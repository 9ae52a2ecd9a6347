// Usage: node check_node_changes.js LIBRARY ADDRESS ADDED_ADDRESS
// Sets the key {test}discovered when the cluster client routes to ADDED_ADDRESS. Any error ends the process.
const assert = require("node:assert/strict");
const { setTimeout: sleep } = require("node:timers/promises");
const { connectClient } = require("./connect.js");

const [library, address, addedAddress] = process.argv.slice(2);
let isInputOpen = true;

/**
 * @param {any} cluster
 * @returns {boolean}
 */
function routesToAddedNode(cluster) {
  return cluster.slots.some((/** @type {any} */ slot) => (library === "ioredis" ? slot[0] : slot.master.address) === addedAddress);
}

/**
 * @param {any} client
 * @param {string} key
 */
async function countUntilInputEnds(client, key) {
  for (let count = 1; isInputOpen; count++) {
    assert.equal(await client.incr(key), count);
    assert.equal(await client.get(key), String(count));
    await sleep(Math.random() * 100);
  }
}

async function main() {
  const [cluster, standalone] = await Promise.all(["cluster", "standalone"].map((mode) => connectClient(library, mode, address)));
  process.stdin.on("end", () => (isInputOpen = false)).resume();
  const counters = Array.from({ length: 16 }, (_, index) => [
    countUntilInputEnds(cluster, `{w${index}}cluster`),
    countUntilInputEnds(standalone, `{w${index}}standalone`),
  ]);
  console.log("counting");
  while (isInputOpen && !routesToAddedNode(cluster)) {
    await sleep(50);
  }
  await standalone.set("{test}discovered", "1");
  await Promise.all(counters.flat());
  assert(!routesToAddedNode(cluster), "the client still routes to the removed node");
  process.exit(0);
}

main();
