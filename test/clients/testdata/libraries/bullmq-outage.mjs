// Jobs succeed while their shard is unavailable for longer than the command deadline. None may be stored as failed.
import assert from 'node:assert/strict';
import { Queue, Worker } from 'bullmq';
import Redis from 'ioredis';
import { firstAddress, hashTag, lastAddress, runCheck, sleep, startFaults, waitUntil } from './support.mjs';

const JOB_COUNT = 300;

runCheck(async () => {
  const queue = new Queue('notifications', { connection: new Redis(firstAddress), prefix: hashTag });
  await queue.addBulk(Array(JOB_COUNT).fill({ name: 'send', data: {} }));
  const reconnectOnError = (error) => /^(UNAVAILABLE|UNKNOWN) /.test(error.message) && 2;
  const connection = new Redis({ ...lastAddress, maxRetriesPerRequest: null, reconnectOnError });
  let hasFaults;
  const processJob = async () => {
    hasFaults ??= startFaults();
    if (hasFaults()) await sleep(3000 * Math.random());
  };
  const options = { connection, prefix: hashTag, concurrency: 40, removeOnComplete: { age: 3600 }, removeOnFail: { age: 86400 } };
  new Worker(queue.name, processJob, options).on('error', () => {});

  await waitUntil('the end of the outage', () => hasFaults?.() === false, 60_000);
  // A job whose start the worker has not heard of stays active until its lock expires.
  await waitUntil('an empty queue', async () => (await queue.getWaitingCount()) === 0, 60_000);
  await sleep(3000);
  assert.deepEqual((await queue.getFailed()).map((job) => job.failedReason), []);
  const { completed, active } = await queue.getJobCounts('completed', 'active');
  assert(completed + active === JOB_COUNT && active <= 2 * options.concurrency, `${completed} jobs are completed, and ${active} active`);
}, 180);
