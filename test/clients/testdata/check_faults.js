// Usage: node check_faults.js REGIONAL_ADDRESS WRITER_ADDRESS IOREDIS_PACKAGE...
// Clients with the options of docs/guide/clients.md run while nodes fail. A command may fail, but must settle and keep its order.
// WRITER_ADDRESS is a node that stays up.
const assert = require("node:assert/strict");
const { setTimeout: sleep } = require("node:timers/promises");
const { createClient, createCluster } = require("redis");

const [url, writerURL] = process.argv.slice(2, 4).map((address) => `redis://${address}`);
let isInputOpen = true;

/** @type {Record<string, (isSubscriber: boolean) => any>} */
const constructors = {
  "node-redis standalone": () => createClient({ url }),
  "node-redis cluster": () => createCluster({ rootNodes: [{ url }] }),
};
for (const name of process.argv.slice(4)) {
  const Redis = require(name);
  const redisOptions = { autoResendUnfulfilledCommands: false, maxRetriesPerRequest: 0, commandTimeout: 5000, ...(name !== "ioredis5" && { socketTimeout: 5000 }) };
  constructors[`${name} standalone`] = () => new Redis(url, redisOptions);
  for (const scaleReads of ["master", "slave"]) {
    constructors[`${name} cluster, scaleReads ${scaleReads}`] = (shardedSubscribers) =>
      shardedSubscribers && name === "ioredis5"
        ? new Redis(url, redisOptions)
        : new Redis.Cluster([url], { retryDelayOnFailover: 0, redisOptions, scaleReads, shardedSubscribers });
  }
}

async function connectClient(name, isSubscriber = false) {
  const client = constructors[name](isSubscriber).on("error", () => {});
  await (client.sSubscribe ? client.connect() : client.ping());
  return client;
}

/** Calls step with increasing numbers. Within 10 s of the end of the input, reportSuccess must get a number from after that. */
async function repeatUntilRecovered(description, step) {
  let finalNumber = Infinity;
  let lastSuccess = 0;
  for (let number = 1, deadline = Infinity; lastSuccess < finalNumber; number++, await sleep(25)) {
    if (!isInputOpen && deadline === Infinity) {
      [finalNumber, deadline] = [number, Date.now() + 10000];
    }
    assert(Date.now() < deadline, `${description} has not recovered`);
    await step(number, (succeeded) => (lastSuccess = succeeded));
  }
}

async function checkOrder(client, key) {
  const pairs = [];
  await repeatUntilRecovered(key, (number, reportSuccess) => {
    const write = client.set(key, String(number), client.sSubscribe ? { GET: true } : "GET");
    const checkReplies = ([previous, current]) => {
      assert(Number(previous) < number && Number(current) === number, `SET ${key} ${number} replaced ${previous}, and GET returned ${current}`);
      reportSuccess(number);
    };
    pairs.push(Promise.all([write, client.get(key)]).then(checkReplies, () => {}));
  });
  assert(await Promise.race([Promise.all(pairs), sleep(10000)]), `a command for ${key} has not settled`);
}

async function checkRequire(client, writer, key) {
  await assert.rejects(client.getNodeClientForKey ? (await client.getNodeClientForKey(key)).watch(key) : client.watch(key), /REQUIRE/);
  await repeatUntilRecovered(key, async (number, reportSuccess) => {
    if (!(await writer.set(key, String(number)).catch(() => null))) {
      return;
    }
    const words = ["REQUIRE", key, "ABSENT"];
    const block = client.multi();
    const guarded = block.call?.(...words) ?? (client.masters ? block.addCommand(key, false, words) : block.addCommand(words));
    await guarded
      .set(key, "stale")
      .exec()
      .then(
        (replies) => assert(!replies?.flat().includes("OK"), `a stale block for ${key} ran`),
        (error) => /REQUIRE failed/.test(error.message) && reportSuccess(number),
      );
  });
}

async function checkMessages(subscriber, writer, channel) {
  let lastNumber = 0;
  const recordMessage = (message) => {
    assert(Number(message) > lastNumber, `${channel} delivered ${message} after ${lastNumber}`);
    lastNumber = Number(message);
  };
  subscriber.on("smessage", (name, message) => name === channel && recordMessage(message));
  await (subscriber.sSubscribe?.(channel, recordMessage) ?? subscriber.ssubscribe(channel));
  await repeatUntilRecovered(channel, (number, reportSuccess) => {
    writer.sPublish(channel, String(number)).catch(() => {});
    reportSuccess(lastNumber);
  });
}

async function main() {
  const writer = await createClient({ url: writerURL }).connect();
  const checks = [];
  const idleChecks = [];
  for (const name of Object.keys(constructors)) {
    const [client, subscriber] = [await connectClient(name), await connectClient(name, true)];
    for (const tag of ["{a}", "{b}", "{c}"]) {
      checks.push(checkOrder(client, `${tag}order of ${name}`), checkMessages(subscriber, writer, `${tag}channel of ${name}`));
    }
    checks.push(checkRequire(client, writer, `{a}condition of ${name}`));
    const idleClient = await connectClient(name);
    idleChecks.push(() => Promise.all([idleClient.incr("{a}count"), subscriber.sSubscribe?.("{d}late", () => {}) ?? subscriber.ssubscribe("{d}late")]));
  }
  await sleep(1000);
  process.stdin.on("end", () => (isInputOpen = false)).resume();
  console.log("counting");
  await Promise.all(checks);
  await Promise.all(idleChecks.map((check) => check()));
  process.exit(0);
}

main();
