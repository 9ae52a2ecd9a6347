// A queue has 30,000 completed jobs when its worker gets the guide's retention. Later jobs must run once, and reduce that surplus.
import assert from 'node:assert/strict';
import { Queue, Worker } from 'bullmq';
import Redis from 'ioredis';
import { exitWithError, firstAddress, hashTag, runCheck, waitUntil } from './support.mjs';

const SURPLUS_COUNT = 30_000, BATCH_COUNT = 1000, JOB_COUNT = 3;

runCheck(async () => {
  const options = { connection: new Redis({ ...firstAddress, maxRetriesPerRequest: null }), prefix: hashTag };
  const queue = new Queue('notifications', options);
  for (let start = 0; start < SURPLUS_COUNT; start += BATCH_COUNT) {
    const block = options.connection.multi();
    for (let index = start; index < start + BATCH_COUNT; index++) {
      block.hset(queue.toKey(`old${index}`), { name: 'old', data: '{}', finishedOn: 1 }).zadd(queue.toKey('completed'), 1, `old${index}`);
    }
    await block.exec();
  }
  let runCount = 0;
  new Worker(queue.name, async () => runCount++, { ...options, removeOnComplete: { age: 3600 } }).on('error', exitWithError);
  const jobs = await queue.addBulk(Array(JOB_COUNT).fill({ name: 'new', data: {}, opts: { attempts: 3 } }));
  for (const job of jobs) await waitUntil(`the completion of job ${job.id}`, () => job.isCompleted());
  assert.equal(runCount, JOB_COUNT);
  assert.equal(await queue.getCompletedCount(), SURPLUS_COUNT + JOB_COUNT * (1 - BATCH_COUNT));
});
