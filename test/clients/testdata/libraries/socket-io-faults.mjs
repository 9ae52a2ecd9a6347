// Two servers broadcast during faults, and clients lose their WebSocket. A recovered client must have the messages of one that stayed connected.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import Redis from 'ioredis';
import { Server } from 'socket.io';
import { io } from 'socket.io-client';
import { createRecoveryAdapter } from './sunkv-socket-io.mjs';
import { firstAddress, hashTag, lastAddress, runCheck, sleep, startFaults, waitUntil } from './support.mjs';

const USER_COUNT = 60;

async function startServer(address) {
  const adapter = createRecoveryAdapter(new Redis(address), { streamName: `${hashTag}socket.io`, sessionKeyPrefix: `${hashTag}session:` });
  const listener = createServer().listen(0, '127.0.0.1');
  await once(listener, 'listening');
  return new Server(listener, { adapter, connectionStateRecovery: {} });
}

function connectUser(server) {
  const socket = io(`http://127.0.0.1:${server.httpServer.address().port}`, { transports: ['websocket'], forceNew: true });
  const user = { socket, messages: [], hasProbe: false };
  socket.on('chat', (message) => user.messages.push(message)).on('probe', () => (user.hasProbe = true));
  return user;
}

async function reconnectUser({ socket }) {
  const startMs = Date.now();
  socket.io.engine.close();
  await new Promise((resolve) => socket.once('connect', resolve));
  return Date.now() - startMs;
}

runCheck(async () => {
  const servers = await Promise.all([firstAddress, lastAddress].map(startServer));
  const [witness, ...users] = Array.from({ length: USER_COUNT + 1 }, () => connectUser(servers[1]));
  await waitUntil('a probe at every user', () => servers[0].emit('probe') && [witness, ...users].every(({ hasProbe }) => hasProbe));

  const hasFaults = startFaults();
  const reconnects = Promise.all(users.map((user, index) => sleep(500 * index).then(() => reconnectUser(user))));
  let isReconnecting = true;
  reconnects.then(() => (isReconnecting = false));
  let sentCount = 0;
  for (; hasFaults() || isReconnecting; await sleep(40 * Math.random())) {
    servers[sentCount % 2].emit('chat', sentCount++);
    servers[0].to('other').emit('chat', 'for another room');
  }
  await sleep(2000);
  await servers[1].sockets.adapter.broadcast({ type: 2, data: ['chat', 'last'] }, { rooms: new Set(), except: new Set() });

  const recovered = users.filter(({ socket }) => socket.recovered);
  await waitUntil('the last message', () => [witness, ...recovered].every(({ messages }) => messages.includes('last')));
  const listMessages = ({ messages }) => messages.slice(0, messages.indexOf('last'));
  recovered.forEach((user) => assert.deepEqual(listMessages(user), listMessages(witness)));
  for (const serverIndex of [0, 1]) {
    const numbers = listMessages(witness).filter((number) => number % 2 === serverIndex);
    const index = numbers.findIndex((number, index) => number <= numbers[index - 1]);
    assert(index < 0, `broadcast ${numbers[index]} arrived after ${numbers[index - 1]}`);
  }
  assert(recovered.length > USER_COUNT / 2, `only ${recovered.length} of ${USER_COUNT} users recovered`);
  assert(new Set(witness.messages).size > sentCount * 0.8, `only ${new Set(witness.messages).size} of ${sentCount} broadcasts arrived`);
  const medianMs = (await reconnects).sort((first, second) => first - second)[USER_COUNT / 2];
  assert(medianMs < 10_000, `the median reconnect took ${medianMs} ms`);
}, 600);
