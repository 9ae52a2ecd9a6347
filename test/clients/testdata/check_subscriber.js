// Usage: node check_subscriber.js LIBRARY ADDRESS
// A cluster client's plain and sharded subscriptions must deliver in order, and still deliver when the input ends.
const assert = require("node:assert/strict");
const { setTimeout: sleep } = require("node:timers/promises");
const { connectClient } = require("./connect.js");

const [library, address] = process.argv.slice(2);
const tags = Array.from({ length: 16 }, (_, index) => `{w${index}}${process.pid}`);
/** @type {Map<string, number>} */
const lastNumbers = new Map();

/**
 * @param {string} message
 * @param {string} channel
 */
function recordMessage(message, channel) {
  assert(Number(message) > (lastNumbers.get(channel) ?? 0), `${channel} delivered ${message} after ${lastNumbers.get(channel)}`);
  lastNumbers.set(channel, Number(message));
}

async function main() {
  const subscriber = await connectClient(library, "cluster", address, true);
  const publisher = await connectClient("ioredis", "standalone", address);
  for (const event of ["message", "smessage"]) {
    subscriber.on(event, (/** @type {string} */ channel, /** @type {string} */ message) => recordMessage(message, channel));
  }
  for (const tag of tags) {
    for (const method of ["subscribe", "sSubscribe"]) {
      lastNumbers.set(tag + method, 0);
      await (library === "ioredis" ? subscriber[method.toLowerCase()](tag + method) : subscriber[method](tag + method, recordMessage));
    }
  }
  let number = 0;
  let finalNumber = Infinity;
  process.stdin.on("end", () => (finalNumber = number + 1)).resume();
  console.log("counting");
  const listPendingChannels = () => [...lastNumbers].filter(([, lastNumber]) => lastNumber < finalNumber);
  while (listPendingChannels().length > 0) {
    assert(++number < finalNumber + 200, `no message since number ${finalNumber} in ${listPendingChannels()}`);
    await Promise.all(tags.flatMap((tag) => [publisher.publish(`${tag}subscribe`, number), publisher.spublish(`${tag}sSubscribe`, number)]));
    await sleep(100);
  }
  process.exit(0);
}

main();
