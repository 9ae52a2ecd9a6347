// Users of two servers edit each document and close it within half a second of each other, during faults. No edit may be lost.
import assert from 'node:assert/strict';
import { Hocuspocus } from '@hocuspocus/server';
import * as Y from 'yjs';
import { MergingStorage, RedisRelay } from './sunkv-hocuspocus.mjs';
import { createDatabase, firstAddress, hashTag, lastAddress, runCheck, sleep, startFaults } from './support.mjs';

runCheck(async () => {
  process.removeAllListeners('unhandledRejection').on('unhandledRejection', console.error);
  const database = createDatabase();
  const servers = [firstAddress, lastAddress].map((address) => new Hocuspocus({ extensions: [new RedisRelay(address), new MergingStorage(database)], quiet: true }));

  async function editDocument(server, name, word, delayMs) {
    const connection = await server.openDirectConnection(name).catch(() => null);
    if (!connection) return [];
    await sleep(delayMs);
    await connection.transact((document) => document.getText('body').insert(0, `${word} `));
    await connection.disconnect();
    return [word];
  }

  async function checkDocument(index) {
    const name = `${hashTag}document:${index}`;
    const words = await Promise.all([editDocument(servers[0], name, 'first', 1500 + 50 * (index % 20)), editDocument(servers[1], name, 'second', 2000)]);
    const stored = new Y.Doc();
    await new MergingStorage(database).onLoadDocument({ documentName: name, document: stored });
    assert.deepEqual(stored.getText('body').toString().split(' ').filter(Boolean).sort(), words.flat(), `${name} lacks an edit`);
    return words.flat().length === 2;
  }

  const checks = [];
  for (const hasFaults = startFaults(); hasFaults(); await sleep(100)) checks.push(checkDocument(checks.length));
  const sharedCount = (await Promise.all(checks)).filter(Boolean).length;
  assert(sharedCount > checks.length / 2, `both servers opened only ${sharedCount} of ${checks.length} documents`);
}, 600);
