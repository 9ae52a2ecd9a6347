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

  const reconnect = async (change) => {
    const text = `before reconnect ${messages.length}`;
    server.sockets.sockets.get(user.id).join('room');
    server.emit('chat', text);
    await waitUntil(text, () => messages.includes(text));
    await change();
    await new Promise((resolve) => user.connect().once('connect', resolve));
    return user.recovered;
  };
  const closeConnection = async () => {
    const closed = once(server.sockets.sockets.get(user.id), 'disconnect');
    user.io.engine.close();
    await closed;
  };
  const applyChange = async (change) => {
    const { onMessage } = server.sockets.adapter;
    await new Promise((resolve) => {
      server.sockets.adapter.onMessage = (...words) => resolve(onMessage(...words));
      change();
    });
    server.sockets.adapter.onMessage = onMessage;
  };
  user.io.reconnection(false);
  // A change of a user's rooms after its last event prevents its recovery, and that of other users' rooms does not.
  assert.equal(await reconnect(() => closeConnection().then(() => applyChange(() => server.in('other').socketsLeave('other')))), true);
  assert.equal(await reconnect(() => closeConnection().then(() => applyChange(() => server.in('room').socketsJoin('new')))), false);
  assert.equal(await reconnect(() => closeConnection().then(() => applyChange(() => server.in('room').disconnectSockets()))), false);
  assert.equal(await reconnect(() => applyChange(() => server.in('room').socketsLeave('room')).then(closeConnection)), false);

  // After a trim of the user's offset, the server's history can have a gap.
  assert.equal(await reconnect(() => client.xtrim(`${hashTag}socket.io`, 'MAXLEN', 0).then(closeConnection)), false);
});
