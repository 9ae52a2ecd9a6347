// Usage: node check_ioredis5_reconnect.js ADDRESS
// With the options of docs/guide/clients.md for version 5, one disconnect with a pending command must not cause a second.
const assert = require("node:assert/strict");
const { readFileSync } = require("node:fs");
const { setTimeout: sleep } = require("node:timers/promises");
const Redis = require("ioredis5");

async function countDisconnects() {
  const definitions = [...readFileSync("../../docs/guide/clients.md", "utf8").matchAll(/^const redisOptions = (\{.*\});$/gm)];
  const redisOptions = eval(`(${definitions.at(-1)[1]})`);
  const client = new Redis(`redis://${process.argv[2]}`, redisOptions).on("error", () => {});
  await new Promise((resolve) => client.once("ready", resolve));
  let closeCount = 0;
  client.on("close", () => closeCount++);
  client.blpop("jobs", 0).catch(() => {});
  client.stream.destroy();
  await sleep(redisOptions.commandTimeout + 1000);
  assert.equal(closeCount, 1);
  client.disconnect();
}

countDisconnects();
