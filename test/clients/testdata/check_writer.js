// Usage: node check_writer.js LIBRARY ADDRESS
// A cluster client that only writes, and so is never redirected. Any error ends the process.
const assert = require("node:assert/strict");
const { setTimeout: sleep } = require("node:timers/promises");
const { connectClient } = require("./connect.js");

const [library, address] = process.argv.slice(2);
let isInputOpen = true;

/**
 * @param {any} cluster
 * @param {string} key
 */
async function countUntilInputEnds(cluster, key) {
  let count = 0;
  do {
    await sleep(Math.random() * 100);
    assert.equal(await cluster.incr(key), ++count);
  } while (isInputOpen);
}

async function main() {
  const cluster = await connectClient(library, "cluster", address);
  process.stdin.on("end", () => (isInputOpen = false)).resume();
  console.log("counting");
  await Promise.all(Array.from({ length: 16 }, (_, index) => countUntilInputEnds(cluster, `{w${index}}writer`)));
  process.exit(0);
}

main();
