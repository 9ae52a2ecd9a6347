// A server broadcasts while its reader, which has got no entry yet, reconnects. Its user must get that broadcast, before the later socketsLeave.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import Redis from 'ioredis';
import { Server } from 'socket.io';
import { io } from 'socket.io-client';
import { createRecoveryAdapter } from './sunkv-socket-io.mjs';
import { hashTag, lastAddress, runCheck, waitUntil } from './support.mjs';

runCheck(async () => {
  const client = new Redis({ ...lastAddress, retryStrategy: () => 2000 }), duplicates = [];
  client.duplicate = () => duplicates[duplicates.push(new Redis(client.options)) - 1];
  const listener = createServer().listen(0, '127.0.0.1');
  await once(listener, 'listening');
  const server = new Server(listener, { adapter: createRecoveryAdapter(client, { streamName: `${hashTag}socket.io` }), connectionStateRecovery: {} });
  const messages = [];
  const user = io(`http://127.0.0.1:${listener.address().port}`, { transports: ['websocket'] }).on('chat', (text) => messages.push(text));
  const [socket] = await once(server, 'connection');
  socket.join('room');
  await waitUntil('all connections', () => duplicates.every(({ status }) => status === 'ready'));
  duplicates.forEach((duplicate) => duplicate.disconnect(true));
  server.to('room').emit('chat', 'before the leave');
  server.socketsLeave('room');
  server.to('room').emit('chat', 'after the leave');
  server.emit('chat', 'last');
  await waitUntil('the last broadcast', () => messages.includes('last'));
  assert.deepEqual(messages, ['before the leave', 'last']);

  // After a trim of the user's offset, the server's history can have a gap.
  await client.xtrim(`${hashTag}socket.io`, 'MAXLEN', 0);
  user.io.engine.close();
  await new Promise((resolve) => user.once('connect', resolve));
  assert.equal(user.recovered, false);
});
