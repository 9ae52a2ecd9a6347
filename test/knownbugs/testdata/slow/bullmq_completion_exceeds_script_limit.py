"""BullMQ runs on sunkv without changes.

Trigger: a queue has kept its completed jobs, which is BullMQ's default, and a worker then gets `removeOnComplete: { count: 1000 }`. No fault is needed.
Cause: BullMQ deletes the surplus jobs in the script that completes a job. That script reaches a limit and changes nothing, so the surplus
never shrinks. The control omits removeOnComplete. `--valkey` runs the trigger on Valkey.
"""

import json
import os
import subprocess
import sys
import traceback

import harness

COMPLETED_COUNT = int(os.environ.get("COMPLETED_COUNT", "30000"))
NODE_PROGRAM = r"""
const { Queue, Worker } = require('bullmq'), Redis = require('ioredis'), { once } = require('node:events'), { setTimeout: sleep } = require('node:timers/promises');
const [port, completedCount, keptCount] = process.argv.slice(1).map(Number), JOB_COUNT = 5;
const createOptions = () => ({ connection: new Redis({ host: '127.0.0.1', port, maxRetriesPerRequest: null }), prefix: '{jobs-tokyo}' });

(async () => {
  const queue = new Queue('notifications', createOptions()), errors = new Set(), runCounts = {};
  // One job runs, and the other completed jobs are copies of its hash, which takes seconds instead of minutes.
  const firstWorker = new Worker(queue.name, async () => 'sent', createOptions()), firstJob = await queue.add('earlier', {});
  await once(firstWorker, 'completed');
  await firstWorker.close();
  const { connection } = createOptions(), fields = await connection.hgetall(queue.toKey(firstJob.id));
  for (let start = 1; start < completedCount; start += 1000) {
    const block = connection.multi();
    for (let index = start; index < start + 1000; index++) block.hset(queue.toKey(`copy${index}`), fields).zadd(queue.toKey('completed'), fields.finishedOn, `copy${index}`);
    await block.exec();
  }

  const retention = keptCount ? { removeOnComplete: { count: keptCount } } : {};
  const countRun = async (job) => { runCounts[job.id] = (runCounts[job.id] ?? 0) + 1; };
  new Worker(queue.name, countRun, { ...createOptions(), ...retention }).on('error', (error) => errors.add(error.message));
  const jobs = await queue.addBulk(Array(JOB_COUNT).fill({ name: 'later', data: {}, opts: { attempts: 3 } }));
  let states = [];
  for (const deadline = Date.now() + 50_000; Date.now() < deadline; await sleep(500)) {
    states = await Promise.all(jobs.map((job) => job.getState().catch(() => 'unknown')));
    if (states.every((state) => state === 'completed' || state === 'failed')) break;
  }
  console.log(JSON.stringify({ states, runCounts: Object.values(runCounts), errors: [...errors], keptCount: await connection.zcard(queue.toKey('completed')) }));
  process.exit(0);
})();
"""


def run_queue(port: int, is_control: bool) -> int:
    command = ["node", "--eval", NODE_PROGRAM, str(port), str(COMPLETED_COUNT), "0" if is_control else "1000"]
    result = json.loads(subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=170, check=True).stdout.splitlines()[-1])
    print(f"the worker reported {result['errors']}, and {result['keptCount']} completed jobs remain")
    print(f"expected 5 jobs that run once and are completed; got the run counts {result['runCounts']} and the states {result['states']}")
    return 0 if result["runCounts"] == [1] * 5 and result["states"] == ["completed"] * 5 else 1


def run_case(is_control: bool) -> int:
    if "--valkey" in sys.argv:
        with harness.start_valkey(harness.BASE_PORT):
            return run_queue(harness.BASE_PORT, False)
    with harness.start_process_cluster(3) as cluster:
        cluster.run_admin("tokyo", "shard", "create", "jobs-tokyo")
        return run_queue(cluster.get_port("tokyo"), is_control)


if __name__ == "__main__":
    try:
        sys.exit(run_case("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
