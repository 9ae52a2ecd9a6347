// Usage: node check_unnamed_cluster.js ADDRESS
// ioredis clusters without LIB-NAME, as before version 5.8, run blocks whose watched key has changed. Once stdin ends, all must abort.
const assert = require("node:assert/strict");
const { setTimeout: sleep } = require("node:timers/promises");
const { Cluster } = require("ioredis");

const createClient = () => new Cluster([`redis://${process.argv[2]}`], { redisOptions: { disableClientInfo: true } }).on("error", () => {});
const writer = createClient();
let isInputOpen = true;

async function runStaleBlock(client, key) {
  await client.watch(key);
  await writer.incr(key);
  return client.multi().set(key, 0).exec();
}

async function checkClient(client, index) {
  const key = `{w${index}}key`;
  for (; isInputOpen; await sleep(30)) await runStaleBlock(client, key).catch(() => {});
  for (let count = 0; count < 10; count++) assert.equal(await runStaleBlock(client, key), null, `the block for ${key} ran without its WATCH`);
}

async function main() {
  const checks = Array.from({ length: 12 }, createClient).map(checkClient);
  await sleep(1000);
  process.stdin.on("end", () => (isInputOpen = false)).resume();
  console.log("counting");
  await Promise.all(checks);
  process.exit(0);
}

main();
