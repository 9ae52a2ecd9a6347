// Usage: node check_ioredis.js standalone|cluster WRITER_ADDRESS READER_ADDRESS SHARD
const assert = require("node:assert/strict");
const Redis = require("ioredis");

const [mode, writerAddress, readerAddress, shard] = process.argv.slice(2);
const [documentKey, eventsKey, countKey] = ["document", "events", "count"].map((name) => `{${shard}}${name}`);

function connectClient(address) {
  const [host, port] = address.split(":");
  const options = { socketTimeout: 30000, autoResendUnfulfilledCommands: false };
  return mode === "cluster"
    ? new Redis.Cluster([{ host, port }], { redisOptions: options, slotsRefreshTimeout: 30000 })
    : new Redis({ host, port, ...options });
}

async function checkBlocks(writer, reader) {
  const createDocument = (token) =>
    writer
      .multi()
      .call("ONCE", documentKey, token)
      .call("REQUIRE", documentKey, "ABSENT")
      .hset(documentKey, "version", 1)
      .xadd(eventsKey, "*", "type", "created")
      .exec();
  assert.deepEqual(await createDocument("token"), await createDocument("token"));
  await assert.rejects(createDocument("other token"), /EXECABORT REQUIRE failed/);
  const [[, entries]] = await reader.xread("BLOCK", 1000, "STREAMS", eventsKey, 0);
  assert.deepEqual(entries.map(([, fields]) => fields), [["type", "created"]]);

  await assert.rejects(writer.watch(documentKey), /REQUIRE/);
  await reader.hincrby(documentKey, "version", 1);
  await assert.rejects(writer.multi().del(documentKey).exec(), /EXECABORT/);
  assert.deepEqual(await reader.hgetall(documentKey), { version: "2" });
}

async function countUntilInputEnds(writer, reader) {
  let isInputOpen = true;
  process.stdin.on("end", () => (isInputOpen = false)).resume();
  console.log("counting");
  for (let count = 0; count === 0 || isInputOpen; count += 2) {
    const replies = await Promise.all([writer.incr(countKey), writer.get(countKey), writer.incr(countKey)]);
    assert.deepEqual(replies, [count + 1, String(count + 1), count + 2]);
    assert.equal(await reader.get(countKey), String(count + 2));
  }
}

async function main() {
  const writer = connectClient(writerAddress);
  const reader = connectClient(readerAddress);
  await checkBlocks(writer, reader);
  await countUntilInputEnds(writer, reader);
  await Promise.all([writer.quit(), reader.quit()]);
}

main();
