"""Django's channels_redis runs on sunkv with `prefix="{tag}"`.

Trigger: a message is sent to a connected user every 2 s, while other users of the same server process connect and disconnect. No fault is needed.
Cause: one consumer pops the messages of its whole process, and its disconnect cancels that BZPOPMIN. On sunkv the pop is a write
between regions, so a cancellation often discards an element that is already being removed. In the control nobody disconnects.
`--valkey` runs the trigger on Valkey.
"""

import json
import subprocess
import sys
import traceback

import harness

PYTHON_PROGRAM = r"""
import asyncio, json, random, sys
from channels_redis.core import RedisChannelLayer

MESSAGE_COUNT, USER_COUNT = 40, 5
port, disconnect_interval = int(sys.argv[1]), float(sys.argv[2])

async def receive_forever(layer, channel, numbers):
    while True:
        numbers.append((await layer.receive(channel))["number"])

async def replace_users(layer, users):
    while True:
        await asyncio.sleep(random.expovariate(1 / disconnect_interval))
        users.pop(0).cancel()  # Channels cancels the receive() of a consumer whose WebSocket has closed.
        users.append(asyncio.ensure_future(receive_forever(layer, await layer.new_channel(), [])))

async def run_server():
    sender, layer = (RedisChannelLayer(hosts=[f"redis://127.0.0.1:{port}/0"], prefix="{acme}") for _ in range(2))
    users = [asyncio.ensure_future(receive_forever(layer, await layer.new_channel(), [])) for _ in range(USER_COUNT)]
    churn = asyncio.ensure_future(replace_users(layer, users))
    received, channel = [], await layer.new_channel()
    recipient = asyncio.ensure_future(receive_forever(layer, channel, received))
    for number in range(MESSAGE_COUNT):
        await asyncio.gather(sender.send(channel, {"type": "chat.message", "number": number}), asyncio.sleep(2))
    churn.cancel()
    await asyncio.sleep(10)
    print(json.dumps([MESSAGE_COUNT, received, int(recipient.done())]), flush=True)

asyncio.run(run_server())
"""


def run_server(port: int, is_control: bool) -> int:
    command = ["/usr/bin/python3", "-c", PYTHON_PROGRAM, str(port), "1e9" if is_control else "0.5"]
    message_count, received, failed_count = json.loads(subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=150).stdout)
    lost = sorted(set(range(message_count)) - set(received))
    print(f"expected all {message_count} sent messages at the user who stayed connected; got {len(lost)} lost {lost}, "
          f"{len(received) - len(set(received))} repeated, and {failed_count} errors from receive()")
    return 1 if lost else 0


def run_case(is_control: bool) -> int:
    if "--valkey" in sys.argv:
        with harness.start_valkey(harness.BASE_PORT):
            return run_server(harness.BASE_PORT, False)
    with harness.start_dev_cluster("--node-flag=--cache-mib=64") as cluster:
        cluster.run_admin("tokyo", "shard", "create", "acme")
        cluster.pin_shard("acme", "tokyo", "frankfurt")
        return run_server(cluster.get_port("tokyo"), is_control)


if __name__ == "__main__":
    try:
        sys.exit(run_case("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
