"""A standalone ioredis client with maintNotifications disabled gets UNAVAILABLE for its blocks without a WATCH.

Trigger: three nodes per region, no fault. The client sends 24 commands for a shard of its node, and uses WATCH in another node's shard.
Cause: the node cannot distinguish it from a Cluster whose WATCH went to the third node.
--control leaves maintNotifications on. Needs node and NODE_PATH with ioredis.
"""

import json
import subprocess
import sys

import harness

NODE_PROGRAM = """
const Redis = require("ioredis");
const [port, maintNotifications, ownKey, foreignKey] = process.argv.slice(1);
const client = new Redis(Number(port), "127.0.0.1", { maintNotifications, autoResendUnfulfilledCommands: false, socketTimeout: 5000 });
(async () => {
  for (let index = 0; index < 24; index++) await client.get(ownKey);
  await client.watch(foreignKey);
  await client.multi().incr(foreignKey).exec();
  const errors = [];
  for (let index = 0; index < 5; index++) await client.multi().incr(foreignKey).exec().catch((error) => errors.push(error.message));
  console.log(JSON.stringify(errors));
  process.exit(0);
})();
"""


def run_case(is_control: bool) -> tuple[bool, str]:
    with harness.start_process_cluster(3, 3) as cluster:
        client, keys = cluster.create_client("tokyo"), {}
        assert harness.wait_until(lambda: len({owner[1] for _, _, owner in client.send_command("CLUSTER", "SLOTS")}) == 3, 20)
        ranges = client.send_command("CLUSTER", "SLOTS")
        for key in (f"{{team{index}}}key" for index in range(20)):
            slot = client.send_command("CLUSTER", "KEYSLOT", key)
            keys[any(first <= slot <= last and owner[1] == client.port for first, last, owner in ranges)] = key
        assert all(client.retry_command("SET", key, 0) == "OK" for key in keys.values())
        command = ["node", "-e", NODE_PROGRAM, str(client.port), "auto" if is_control else "disabled", keys[True], keys[False]]
        errors = json.loads(subprocess.check_output(command, timeout=30))
    return not errors, f"expected no error in 5 blocks; got {len(errors)}: {errors[:1]}"


if __name__ == "__main__":
    try:
        is_correct, summary = run_case("--control" in sys.argv)
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_correct else 1)
