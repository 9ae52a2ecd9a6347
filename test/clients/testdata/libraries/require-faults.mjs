// Clients that send no library name read a value, reconnect during faults, and then send a block with REQUIRE. It must see the change in between.
import assert from 'node:assert/strict';
import { createRequire } from 'node:module';
import Redis from 'ioredis';
import { firstAddress, hashTag, lastAddress, runCheck, startFaults, waitUntil } from './support.mjs';

const OlderRedis = createRequire(import.meta.resolve('@hocuspocus/extension-redis'))('ioredis');

runCheck(async () => {
  const key = `${hashTag}balance`, writer = new Redis(firstAddress);
  const clients = [new OlderRedis(lastAddress), new Redis({ ...lastAddress, disableClientInfo: true })];
  await writer.set(key, 0);
  const balances = await Promise.all(clients.map((client) => client.on('error', () => {}).get(key)));
  const reconnectedClients = new Set();
  clients.forEach((client) => client.on('reconnecting', () => reconnectedClients.add(client)));
  const hasFaults = startFaults();
  await waitUntil('the end of the faults', () => !hasFaults(), 600_000);
  await writer.set(key, 100);
  assert.equal(reconnectedClients.size, clients.length);
  for (const [index, client] of clients.entries()) {
    await assert.rejects(client.multi().call('REQUIRE', key, 'EQ', balances[index]).set(key, 1).exec(), /REQUIRE failed/);
  }
  assert.equal(await writer.get(key), '100');
}, 600);
