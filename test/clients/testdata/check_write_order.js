// Usage: node check_write_order.js ADDRESS
// An ioredis Cluster with the options of docs/guide/clients.md only writes, in pairs. Writes may fail, but not change their order.
const assert = require("node:assert/strict");
const { setTimeout: sleep } = require("node:timers/promises");
const Redis = require("ioredis");

let isInputOpen = true;

/**
 * Returns whether both writes succeeded.
 * @param {any} cluster
 * @param {string} key
 * @returns {Promise<boolean>}
 */
async function checkPair(cluster, key) {
  const [first, second] = await Promise.allSettled([cluster.incr(key), cluster.incr(key)]);
  if (first.status === "rejected" || second.status === "rejected") {
    return false;
  }
  assert(first.value < second.value, `two INCR of ${key} returned ${first.value} and ${second.value}`);
  return true;
}

/**
 * @param {any} cluster
 * @param {string} key
 */
async function checkUntilInputEnds(cluster, key) {
  while (!(await checkPair(cluster, key)) || isInputOpen) {
    await sleep(50);
  }
}

async function main() {
  const cluster = new Redis.Cluster([`redis://${process.argv[2]}`], {
    retryDelayOnFailover: 0,
    slotsRefreshInterval: 1000,
    clusterNodeRetryStrategy: () => 100,
    redisOptions: { autoResendUnfulfilledCommands: false, maxRetriesPerRequest: 0, socketTimeout: 5000 },
  });
  await cluster.on("error", () => {}).ping();
  process.stdin.on("end", () => (isInputOpen = false)).resume();
  const keys = Array.from({ length: 32 }, (_, index) => `{w${index}}order`);
  await Promise.all(keys.map((key) => checkPair(cluster, key)));
  console.log("counting");
  await Promise.all(keys.map((key) => checkUntilInputEnds(cluster, key)));
  process.exit(0);
}

main();
