// Usage: node check_lost_connection.js ADDRESS
// Each ioredis Cluster loses its connection to a node after WATCH. Its block may not overwrite a later write, and its writes keep their order.
const assert = require("node:assert/strict");
const { once } = require("node:events");
const Redis = require("ioredis");

const url = `redis://${process.argv[2]}`;

/**
 * @param {any} writer a standalone client
 * @param {2 | 3} protocol
 * @param {string} key
 */
async function checkLostConnection(writer, protocol, key) {
  const cluster = new Redis.Cluster([url], { retryDelayOnFailover: 0, redisOptions: { protocol, autoResendUnfulfilledCommands: false } });
  await cluster.on("error", () => {}).ping();
  const [ownerAddress] = cluster.slots[await writer.cluster("KEYSLOT", key)];
  const owner = cluster.nodes().find((/** @type {any} */ node) => `${node.options.host}:${node.options.port}` === ownerAddress);
  await writer.set(key, 0);
  await cluster.watch(key);
  owner.disconnect();
  await once(owner, "end");
  await writer.set(key, 1);
  await Promise.allSettled([cluster.multi().set(key, -1).exec()]);
  assert.equal(await writer.get(key), "1", `the block for ${key} ran without its WATCH`);
  let results;
  do {
    results = await Promise.allSettled(Array.from({ length: 20 }, () => cluster.incr(key)));
    await writer.ping();
  } while (results.some((result) => result.status === "rejected"));
  const counts = results.map((result) => result.value);
  assert(
    counts.every((count, index) => count === counts[0] + index),
    `the INCR commands of ${key} returned ${counts}`,
  );
}

async function main() {
  const writer = new Redis(url);
  for (let index = 0; index < 8; index++) {
    await Promise.all([2, 3].map((protocol) => checkLostConnection(writer, protocol, `{w${index}}resp${protocol}`)));
  }
  process.exit(0);
}

main();
