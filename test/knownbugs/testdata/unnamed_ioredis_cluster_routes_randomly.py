"""After one planned restart, an ioredis Cluster without LIB-NAME keeps losing WATCH on a healthy cluster.

Trigger: tokyo-2 is down for 4 s. Counting starts 10 s after it is ready. disableClientInfo stands for a version before 5.8.
The control restarts no node.
"""

import signal
import subprocess
import sys
import time

import harness

NODE_PROGRAM = """
const { Cluster } = require("ioredis"), { setTimeout: sleep } = require("node:timers/promises");
const createClient = () => new Cluster([`redis://127.0.0.1:${process.argv[1]}`], { redisOptions: { disableClientInfo: true } }).on("error", () => {});
const writer = createClient();
let blockCount = 0, lostCount = 0;
async function runStaleBlock(client, key) {
  await client.watch(key);
  await writer.incr(key);
  const replies = await client.multi().set(key, 0).exec();
  blockCount++;
  lostCount += Boolean(replies?.flat().includes("OK"));
}
Array.from({ length: 12 }, createClient).forEach(async (client, index) => {
  for (; ; await sleep(30)) await runStaleBlock(client, `{w${index}}key`).catch(() => {});
});
process.stdin.on("data", () => (blockCount = lostCount = 0)).on("end", () => { console.log(blockCount, lostCount); process.exit(0); });
"""


def run_case(is_control: bool) -> tuple[bool, str]:
    with harness.start_process_cluster(3, 3) as cluster:
        program = subprocess.Popen(["node", "-e", NODE_PROGRAM, str(cluster.get_port("tokyo-1"))], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            time.sleep(5)
            if not is_control:
                cluster.stop_nodes("tokyo-2", signal_number=signal.SIGTERM)
                time.sleep(4)
                cluster.start_node("tokyo-2")
                assert harness.wait_until(lambda: cluster.is_ready("tokyo-2"), 30)
            time.sleep(10)
            print(file=program.stdin, flush=True)
            time.sleep(5)
            block_count, lost_count = map(int, program.communicate("", timeout=30)[0].split())
        finally:
            program.kill()
    assert block_count > 0
    return lost_count == 0, f"expected no block to run after its watched key has changed; {lost_count} of {block_count} did"


if __name__ == "__main__":
    is_kept, summary = run_case("--control" in sys.argv)
    print(summary)
    sys.exit(0 if is_kept else 1)
