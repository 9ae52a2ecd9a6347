"""Writes that redis-py applies exactly once, however often their connection fails. See docs/guide/clients.md."""

import secrets
import time
from contextlib import suppress

import redis
from redis.exceptions import AuthenticationError, MovedError, RedisClusterException, TryAgainError

# A ONCE token lasts for 10 minutes.
RETRY_TIMEOUT_SECONDS, RETRY_INTERVAL_SECONDS = 300, 0.2


def is_transient(error):
    if isinstance(error, RedisClusterException) and error.__cause__:  # A cluster client has reached no node for its slot map.
        return is_transient(error.__cause__)
    if isinstance(error, (redis.ConnectionError, redis.TimeoutError, MovedError, TryAgainError)):
        return not isinstance(error, AuthenticationError)
    # A pipeline puts the failed command before the reply.
    return str(error).rpartition(" of pipeline caused error: ")[2].startswith(("TRYAGAIN", "UNAVAILABLE", "UNKNOWN"))


def is_condition_failed(error):
    return str(error).startswith("REQUIRE failed")


def retry_call(call, client=None):
    """Repeat the idempotent call after transient errors. After RETRY_TIMEOUT_SECONDS, raise ConnectionError: the outcome is then unknown."""
    deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
    while True:
        try:
            return call()
        except (redis.RedisError, RedisClusterException) as error:
            if not is_transient(error):
                raise
            if time.monotonic() > deadline:
                raise redis.ConnectionError(f"no result within {RETRY_TIMEOUT_SECONDS} s: {error}") from error
        time.sleep(RETRY_INTERVAL_SECONDS)
        if isinstance(client, redis.RedisCluster):  # Its transactions would stay at a failed node.
            with suppress(redis.RedisError, RedisClusterException):
                client.nodes_manager.initialize()


def execute_once(client, key, *commands):
    """Run commands, each a tuple of words, as one block in the shard of key, and return their replies."""
    token = secrets.token_hex(16)

    def send_block():
        with client.pipeline(transaction=True) as block:
            for words in [("ONCE", key, token), *commands]:
                block.execute_command(*words)
            return block.execute()[1:]

    return retry_call(send_block, client)


def update_value(client, key, compute_value):
    """Replace the string at key with compute_value(its value, or None), and return the new value. It replaces client.transaction()."""
    while True:
        old_value = retry_call(lambda: client.get(key), client)
        new_value = compute_value(old_value)
        condition = ("ABSENT",) if old_value is None else ("EQ", old_value)
        try:
            execute_once(client, key, ("REQUIRE", key, *condition), ("SET", key, new_value, "KEEPTTL"))
            return new_value
        except redis.ResponseError as error:
            if not is_condition_failed(error):
                raise
