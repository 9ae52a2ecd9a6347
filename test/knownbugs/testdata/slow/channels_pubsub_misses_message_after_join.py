"""Django's channels_redis runs on sunkv with `prefix="{tag}"`.

Trigger: with RedisPubSubChannelLayer, a consumer awaits `group_add` and then `group_send` for that group. No fault is needed.
Cause: `group_add` returns once SUBSCRIBE is sent, and `group_send` uses another connection. A node delays the registration of a subscription
by 5 ms, also for its own publishers. The control waits 1 s between the two calls. `--valkey` runs the trigger on Valkey.
"""

import subprocess
import sys
import traceback

import harness

JOIN_COUNT = 20
PYTHON_PROGRAM = r"""
import asyncio, sys
from channels_redis.pubsub import RedisPubSubChannelLayer

async def run_server(port, join_count, delay_seconds):
    layer, received_count = RedisPubSubChannelLayer(hosts=[f"redis://127.0.0.1:{port}/0"], prefix="{acme}"), 0
    await layer.group_send("warm-up", {"type": "noop"})
    for index in range(join_count):
        channel = await layer.new_channel()
        await asyncio.sleep(0.5)
        await layer.group_add(f"room{index}", channel)
        await asyncio.sleep(delay_seconds)
        await layer.group_send(f"room{index}", {"type": "chat.joined"})
        finished, _ = await asyncio.wait([asyncio.ensure_future(layer.receive(channel))], timeout=2)
        received_count += len(finished)
    print(received_count, flush=True)

asyncio.run(run_server(*map(int, sys.argv[1:])))
"""


def run_server(port: int, delay_seconds: int) -> int:
    command = ["/usr/bin/python3", "-c", PYTHON_PROGRAM, str(port), str(JOIN_COUNT), str(delay_seconds)]
    received_count = int(subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True, timeout=120).stdout)
    print(f"expected each of {JOIN_COUNT} users to get the message that follows their group_add; got {received_count}")
    # The library does not wait for the confirmation, so a rare loss is possible on any server.
    return 1 if received_count < JOIN_COUNT - 2 else 0


def run_case(is_control: bool) -> int:
    if "--valkey" in sys.argv:
        with harness.start_valkey(harness.BASE_PORT):
            return run_server(harness.BASE_PORT, int(is_control))
    with harness.start_dev_cluster("--node-flag=--cache-mib=64") as cluster:
        return run_server(cluster.get_port("tokyo"), int(is_control))


if __name__ == "__main__":
    try:
        sys.exit(run_case("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
