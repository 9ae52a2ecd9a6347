"""A layer for Django Channels whose subscriptions work between regions. See docs/guide/frameworks.md."""

import asyncio
import os
import secrets
import threading
from contextlib import suppress

from channels_redis.pubsub import RedisPubSubChannelLayer, RedisSingleShardConnection

PING_TIMEOUT_SECONDS = 2


class Publisher:
    """Publishes the messages of all event loops on one connection per host, because only one connection's messages have an order."""

    def __init__(self):
        self.process_id, self.connections, self.loop = os.getpid(), {}, asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    async def publish(self, host, channel, message):
        await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(self.send_message(host, channel, message), self.loop))

    async def send_message(self, host, channel, message):
        if repr(host) not in self.connections:
            self.connections[repr(host)] = RedisSingleShardConnection(host, None)
        # A cancellation would close the connection, or leave its reply to the next message.
        await asyncio.shield(self.connections[repr(host)].publish(channel, message))


class ConfirmingConnection(RedisSingleShardConnection):
    """Returns from subscribe once the server has confirmed the subscription."""

    def __init__(self, host, channel_layer):
        super().__init__(host, channel_layer)
        self.pong_events = {}
        self.original_host = host

    async def publish(self, channel, message):
        await self.channel_layer.channel_layer.ensure_publisher().publish(self.original_host, channel, message)

    async def subscribe(self, channel):
        await super().subscribe(channel)
        # The library discards confirmations. Replies are in order, so the reply to a later PING implies one.
        token = secrets.token_hex().encode()
        pong_event = self.pong_events[token] = asyncio.Event()
        try:
            while not pong_event.is_set():
                async with self._lock:
                    if channel not in self._subscribed_to:
                        return
                    await self._pubsub.ping(token)
                with suppress(asyncio.TimeoutError):  # A reconnect loses the reply.
                    await asyncio.wait_for(pong_event.wait(), PING_TIMEOUT_SECONDS)
        finally:
            del self.pong_events[token]

    def _receive_message(self, message):
        if message is None or message["type"] != "pong":
            super()._receive_message(message)
        elif message["data"] in self.pong_events:
            self.pong_events[message["data"]].set()


class ChannelLayer(RedisPubSubChannelLayer):
    """The pub/sub layer, except that a message sent after new_channel or group_add has returned reaches that channel, and a process's messages keep their order."""

    publisher, publisher_lock = None, threading.Lock()

    def ensure_publisher(self):
        with self.publisher_lock:
            if self.publisher is None or self.publisher.process_id != os.getpid():  # A thread does not survive a fork.
                self.publisher = Publisher()
            return self.publisher

    def _get_layer(self):
        is_new = asyncio.get_running_loop() not in self._layers
        layer = super()._get_layer()
        if is_new:
            layer._shards = [ConfirmingConnection(shard.host, layer) for shard in layer._shards]
        return layer
