"""The planned restart of another node delays the reads of standalone clients by 0.7 s, and fails their blocks.

Trigger: standalone node-redis clients at tokyo-1 use keys without a hash tag. One has completed a WATCH and its block earlier.
tokyo-2, which they never use, gets SIGTERM and starts again. The control restarts no node.
"""

import json
import signal
import subprocess
import sys
import time
import traceback

import harness

NODE_PROGRAM = r'''
const sleep = require("node:timers/promises").setTimeout, url = `redis://127.0.0.1:${process.argv[1]}`;
const printAtEnd = (getResult) => process.stdin.resume().on("end", () => { console.log(JSON.stringify(getResult())); process.exit(); });
const createClient = () => require("redis").createClient({ url }).connect();
(async () => {
  const result = { errors: [], maxReadMs: 0 }, reader = await createClient();
  await reader.watch("other");
  await reader.multi().set("other", "1").exec();
  for (let index = 0; index < 5; index++) createClient().then(async (client) => {
    for (; ; await sleep(20)) await client.multi().incr(`count${index}`).expire(`count${index}`, 60).exec().catch((error) => result.errors.push(error.message));
  });
  console.log("ready");
  printAtEnd(() => result);
  for (; ; await sleep(20)) {
    const start = Date.now();
    await reader.get("other");
    result.maxReadMs = Math.max(result.maxReadMs, Date.now() - start);
  }
})();
'''


def run_case(is_control: bool) -> tuple[bool, str]:
    with harness.start_process_cluster(3, 3) as cluster:
        time.sleep(11)
        program = subprocess.Popen(["node", "-e", NODE_PROGRAM, str(cluster.get_port("tokyo-1"))], cwd=cluster.directory,
                                   stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            assert program.stdout.readline() == "ready\n"
            time.sleep(4)
            if not is_control:
                cluster.stop_nodes("tokyo-2", signal_number=signal.SIGTERM)
                time.sleep(5)
                cluster.start_node("tokyo-2")
            time.sleep(8)
            result = json.loads(program.communicate("", timeout=30)[0])
        finally:
            program.kill()
    return not result["errors"] and result["maxReadMs"] < 600, (f"expected no error and no delay; {len(result['errors'])} blocks failed {set(result['errors']) or ''}, "
                                                                f"and the slowest GET took {result['maxReadMs']} ms")


if __name__ == "__main__":
    try:
        is_kept, summary = run_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
