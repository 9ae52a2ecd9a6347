"""During a failover, users join groups and leave. Each must get the message that follows its group_add, and one that stays must get all of its own."""
import asyncio

from sunkv_channels import ChannelLayer
from support import FIRST_URL, HASH_TAG, LAST_URL, require_equal, run_check, start_faults


async def join_and_leave(sender, receiver, number):
    channel = await receiver.new_channel()
    await receiver.group_add(f"room{number}", channel)
    await sender.group_send(f"room{number}", {"number": number})
    require_equal("message after group_add", await asyncio.wait_for(receiver.receive(channel), 20), {"number": number})
    # Channels cancels the receive() of a consumer whose WebSocket has closed.
    asyncio.get_running_loop().call_later(0.5, asyncio.ensure_future(receiver.receive(channel)).cancel)


async def check_messages():
    sender, receiver = (ChannelLayer(hosts=[url], prefix=HASH_TAG) for url in (FIRST_URL, LAST_URL))
    channel, users = await receiver.new_channel(), []
    has_faults = start_faults()
    while has_faults():
        await sender.send(channel, {"number": len(users)})
        users.append(asyncio.ensure_future(join_and_leave(sender, receiver, len(users))))
        await asyncio.sleep(0.1)
    await asyncio.gather(*users)
    for number in range(len(users)):
        require_equal("message of the user that stays", await asyncio.wait_for(receiver.receive(channel), 20), {"number": number})


run_check(lambda: asyncio.run(check_messages()), 600)
