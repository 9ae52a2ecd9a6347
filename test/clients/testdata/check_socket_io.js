// Usage: node check_socket_io.js plain|sharded|streams LIBRARY MODE FIRST_ADDRESS SECOND_ADDRESS
const assert = require("node:assert/strict");
const { once } = require("node:events");
const { createServer } = require("node:http");
const { setTimeout: sleep } = require("node:timers/promises");
const { createAdapter, createShardedAdapter } = require("@socket.io/redis-adapter");
const { createAdapter: createStreamsAdapter } = require("@socket.io/redis-streams-adapter");
const { Server } = require("socket.io");
const { io } = require("socket.io-client");
const { connectClient } = require("./connect.js");

const [adapterName, library, mode, ...addresses] = process.argv.slice(2);
const namespaceName = `/${adapterName}-${library}-${mode}`;

/** @typedef {{namespace: import("socket.io").Namespace, user: import("socket.io-client").Socket, numbers: number[]}} Gateway */

/**
 * Starts a Socket.IO server with one user in a room.
 * @param {string} address
 * @returns {Promise<Gateway>}
 */
async function startGateway(address) {
  const publisher = await connectClient(library, mode, address);
  const adapter =
    adapterName === "streams"
      ? createStreamsAdapter(publisher)
      : (adapterName === "plain" ? createAdapter : createShardedAdapter)(publisher, await connectClient(library, mode, address, adapterName === "sharded"));
  const listener = createServer().listen(0, "127.0.0.1");
  const namespace = new Server(listener, { adapter }).of(namespaceName);
  await once(listener, "listening");
  const user = io(`http://127.0.0.1:${listener.address().port}${namespaceName}`, { transports: ["websocket"] });
  const [socket] = await once(namespace, "connection");
  socket.join(address);
  /** @type {number[]} */
  const numbers = [];
  user.on("number", (number) => numbers.push(number));
  return { namespace, user, numbers };
}

/**
 * @param {string} description
 * @param {() => boolean} condition
 */
async function waitUntil(description, condition) {
  for (const deadline = Date.now() + 60000; !condition(); await sleep(20)) {
    assert(Date.now() < deadline, `timed out until ${description}`);
  }
}

async function main() {
  const gateways = await Promise.all(addresses.map(startGateway));
  /** @type {(index: number) => ReturnType<Gateway["namespace"]["to"]>} */
  const selectRemoteRoom = (index) => gateways[1 - index].namespace.to(addresses[index]);
  // The adapters do not report when their subscriptions are confirmed.
  for (const [index, { user }] of gateways.entries()) {
    let hasProbe = false;
    user.on("probe", () => (hasProbe = true));
    await waitUntil("a probe arrives", () => selectRemoteRoom(index).emit("probe") && hasProbe);
  }
  assert.equal((await gateways[0].namespace.fetchSockets()).length, 2);
  let isInputOpen = true;
  process.stdin.on("end", () => (isInputOpen = false)).resume();
  console.log("counting");
  /** @type {number[]} */
  const expected = [];
  for (; expected.length < 20 || isInputOpen; await sleep(20)) {
    gateways.forEach((_, index) => selectRemoteRoom(index).emit("number", expected.length));
    expected.push(expected.length);
  }
  for (const { numbers } of gateways) {
    await waitUntil("all numbers arrive", () => numbers.length >= expected.length);
    assert.deepEqual(numbers, expected);
  }
  process.exit(0);
}

main();
