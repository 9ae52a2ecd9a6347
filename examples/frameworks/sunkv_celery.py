"""A transport and a result backend for Celery that outlast failovers and restarts. See docs/guide/frameworks.md."""

import hashlib
import secrets
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from queue import Empty

import redis
from celery import states
from celery.backends.base import SyncBackendMixin
from celery.backends.redis import RedisBackend
from kombu.exceptions import EncodeError
from kombu.transport import redis as redis_transport, virtual
from kombu.utils.json import dumps, loads

from sunkv_redis_py import execute_once, retry_call

# A task needs space for its record's other fields.
MAX_RESULT_BYTES, MAX_TASK_BYTES = (4 << 20) - 1024, (4 << 20) - 8192
# Celery's other writes are idempotent.
NON_IDEMPOTENT_COMMANDS = {"LPUSH", "RPUSH", "INCRBY"}
# A block of only these reads needs no ONCE token.
READ_COMMANDS = {"EXISTS", "LLEN", "LRANGE", "ZRANGE"}
POLL_INTERVAL_SECONDS = 0.2
# It pops a message from the first non-empty queue of KEYS[3...], and records it as unacknowledged at the time ARGV[1], as kombu does afterwards.
TAKE_SCRIPT = """
local function record_message(message)
  local properties = cjson.decode(message).properties
  local route = cjson.encode(properties.delivery_info.exchange) .. ',' .. cjson.encode(properties.delivery_info.routing_key)
  redis.call('HSET', KEYS[1], properties.delivery_tag, '[' .. message .. ',' .. route .. ']')
  redis.call('ZADD', KEYS[2], ARGV[1], properties.delivery_tag)
end
for index = 3, #KEYS do
  local message = redis.call('RPOP', KEYS[index])
  if message then
    pcall(record_message, message) -- A malformed message must not block its queue.
    return {KEYS[index], message}
  end
end
"""
# If the task ARGV[1] is still unacknowledged, it adds the message ARGV[3] to the queues KEYS[3...] with the command ARGV[2].
RESTORE_SCRIPT = """
if not ARGV[3] and redis.call('HEXISTS', KEYS[1], ARGV[1]) == 1 then return end
redis.call('ZREM', KEYS[2], ARGV[1])
if redis.call('HDEL', KEYS[1], ARGV[1]) == 1 then
  for index = 3, #KEYS do redis.call(ARGV[2], KEYS[index], ARGV[3]) end
end
"""
# If KEYS[1] has the SHA-1 ARGV[1], it gets the value ARGV[2] with the options ARGV[3...]. REQUIRE would halve the size limit.
REPLACE_SCRIPT = """
if redis.sha1hex(redis.call('GET', KEYS[1]) or '') ~= ARGV[1] then return 0 end
redis.call('SET', KEYS[1], unpack(ARGV, 2))
return 1
"""


def configure_application(application, url):
    """Make the Celery application use the node or regional address at url, which starts with redis:// or rediss://."""
    # With another transport's name, kombu ignores the scheme, and uses TLS only if the URL has such an option.
    if url.lower().startswith("rediss:") and "ssl_cert_reqs=" not in url:
        url += ("&" if "?" in url else "?") + "ssl_cert_reqs=required"
    application.conf.update(broker_url=url, broker_transport=f"{__name__}:Transport", result_backend=f"{__name__}:ResultBackend+{url}",
                            task_acks_late=True, worker_enable_remote_control=False)


def check_size(name, value, max_bytes):
    byte_count = len(value if isinstance(value, bytes) else str(value).encode())
    if byte_count > max_bytes:
        raise EncodeError(f"the {name} of {byte_count} bytes exceeds the limit of {max_bytes}")


class RetryingPipeline(redis.client.Pipeline):
    def execute(self, raise_on_error=True):
        if self.watching:
            return super().execute(raise_on_error)
        commands, prefix = list(self.command_stack), []
        # A repeat needs the first reply, even if its writes are idempotent: otherwise two workers can both count a complete chord.
        if self.transaction and any(words[0] not in READ_COMMANDS for words, _ in commands):
            prefix = [(("ONCE", commands[0][0][1], secrets.token_hex(16)), {})]

        def send_commands():
            self.command_stack = prefix + commands
            return redis.client.Pipeline.execute(self, raise_on_error)[len(prefix):]

        return retry_call(send_commands)


class RetryingClient(redis.Redis):
    """Repeats commands after transient errors. Celery would exit at an error reply."""

    def execute_once(self, *words, key="celery"):
        return execute_once(redis.Redis(connection_pool=self.connection_pool), key, words)[0]

    def execute_command(self, *words, **options):
        if words[0] in NON_IDEMPOTENT_COMMANDS:
            return self.execute_once(*words)
        return retry_call(partial(super().execute_command, *words, **options))

    def pipeline(self, transaction=True, shard_hint=None):
        return RetryingPipeline(self.connection_pool, self.response_callbacks, transaction, shard_hint)


class QoS(redis_transport.QoS):
    def restore_by_tag(self, tag, client=None, leftmost=False):
        """Return a task to its queue. kombu watches the records of all tasks for that, and never succeeds while other workers are busy."""
        client = self.channel._create_client()
        record = client.hget(self.unacked_key, tag)
        pushes = client.pipeline()  # It only collects kombu's commands, which differ only in their keys.
        if record:
            self.channel._do_restore_message(*loads(record), pushes, leftmost)
        commands = [words for words, _ in pushes.command_stack]
        keys, push_arguments = [self.unacked_key, self.unacked_index_key, *(key for _, key, _ in commands)], commands[0][::2] if commands else ()
        if commands or not record:
            client.execute_once("EVAL", RESTORE_SCRIPT, len(keys), *keys, tag, *push_arguments)

    def reject(self, delivery_tag, requeue=False):
        if not requeue:
            return self.ack(delivery_tag)
        self.restore_by_tag(delivery_tag, leftmost=True)
        virtual.QoS.ack(self, delivery_tag)  # self.ack would delete the record of the task's next worker.


class Channel(redis_transport.Channel):
    """Polls with TAKE_SCRIPT. A task that BRPOP has removed is lost if its worker or its connection ends within two writes."""

    QoS = QoS
    socket_timeout = 10

    def __init__(self, *arguments, **options):
        self.has_backlog, self.no_ack_queues = False, set()
        self.timer_reader, self.timer_writer = socket.socketpair()
        # Its thread also makes Celery defer SIGTERM to the event loop. An interrupted take would delay a task by its visibility timeout.
        self.timer_executor = ThreadPoolExecutor(1)
        super().__init__(*arguments, **options)
        if self.global_keyprefix or not self.ack_emulation:
            raise ValueError("sunkv_celery supports neither global_keyprefix nor ack_emulation=False")
        self.handlers["POLL"] = self.deliver_message

    def _create_client(self, asynchronous=False):
        return super()._create_client(asynchronous) if asynchronous else RetryingClient(connection_pool=self.pool)

    def _put(self, queue, message, **options):
        check_size("task", dumps(message), MAX_TASK_BYTES)
        super()._put(queue, message, **options)

    def basic_consume(self, queue, no_ack, *arguments, **options):
        (self.no_ack_queues.add if no_ack else self.no_ack_queues.discard)(queue)
        return super().basic_consume(queue, no_ack, *arguments, **options)

    def start_timer(self):
        """Make timer_reader readable when the next poll is due."""
        self._in_poll = True
        self.timer_executor.submit(time.sleep, 0 if self.has_backlog else POLL_INTERVAL_SECONDS)
        self.timer_executor.submit(lambda: self.timer_writer.send(b"."))

    def deliver_message(self):
        self.timer_reader.recv(1)
        self._in_poll = False
        queues = self._queue_cycle.consume(len(self.active_queues))
        keys = [self._q_for_pri(queue, priority) for priority in self.priority_steps for queue in queues]
        client, taken = self._create_client(), None
        if keys and (self.has_backlog or client.exists(*keys)):
            taken = client.execute_once("EVAL", TAKE_SCRIPT, len(keys) + 2, self.unacked_key, self.unacked_index_key, *keys, time.time())
        self.has_backlog = bool(taken)
        if not taken:
            raise Empty()
        queue, message = taken[0].decode().rsplit(self.sep, 1)[0], loads(taken[1])
        if queue in self.no_ack_queues:
            self.qos._remove_from_indices(message["properties"]["delivery_tag"]).execute()
        self._queue_cycle.rotate(queue)
        self.connection._deliver(message, queue)
        return True


class Poller(redis_transport.MultiChannelPoller):
    """Gives the event loop a local timer in place of BRPOP's connection, so a closed connection never makes the worker reconnect."""

    def _register_BRPOP(self, channel):
        if self._fd_to_chan.get(channel.timer_reader.fileno()) != (channel, "POLL"):
            self._fd_to_chan[channel.timer_reader.fileno()] = (channel, "POLL")
            self.poller.register(channel.timer_reader, self.eventflags)
        if not channel._in_poll:
            channel.start_timer()

    def discard(self, channel):
        if self._fd_to_chan.pop(channel.timer_reader.fileno(), None):
            self.poller.unregister(channel.timer_reader)
        super().discard(channel)


class Transport(redis_transport.Transport):
    Channel = Channel

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.cycle = Poller()


class ResultBackend(SyncBackendMixin, RedisBackend):
    """Polls for results. The Redis backend publishes them too, which halves their size limit, and can miss the message."""

    def _get_client(self):
        return RetryingClient

    def on_task_call(self, producer, task_id):
        pass

    def set(self, key, value, **retry_policy):
        check_size("result", value, MAX_RESULT_BYTES)
        self.client.set(key, value, ex=self.expires or None)

    def _set_with_state(self, key, value, state):
        """Replace no SUCCESS, and no FAILURE with RETRY. Celery's own check precedes its write, which a later run of the task can overtake."""
        if state == states.SUCCESS:
            return self.set(key, value)
        check_size("result", value, MAX_RESULT_BYTES)
        final_states = (states.SUCCESS, states.FAILURE) if state == states.RETRY else (states.SUCCESS,)
        options = ("EX", self.expires) if self.expires else ()
        while not (old_value := self.get(key) or b"") or self.decode(old_value)["status"] not in final_states:
            if self.client.execute_once("EVAL", REPLACE_SCRIPT, 1, key, hashlib.sha1(old_value).hexdigest(), value, *options, key=key):
                return

    def mget(self, keys):
        """Read each key with its own command, because one reply holds only two of the largest results."""
        with self.client.pipeline(transaction=False) as pipeline:
            for key in keys:
                pipeline.get(key)
            return pipeline.execute()
