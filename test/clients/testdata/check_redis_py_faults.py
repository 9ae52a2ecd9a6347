"""Usage: check_redis_py_faults.py REGIONAL_ADDRESS WRITER_ADDRESS

Clients with the options of docs/guide/clients.md run while nodes fail. WRITER_ADDRESS is a node that stays up.
"""

import itertools
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

ERRORS = (redis.RedisError, redis.exceptions.RedisClusterException)
writer = redis.Redis.from_url(f"redis://{sys.argv[2]}")
input_ended, recovery_expired = threading.Event(), threading.Event()


def check_watch_and_order(client, key, number):
    with client.pipeline(transaction=True) as block, suppress(redis.WatchError):
        block.watch(key)
        writer.set(key, number)
        time.sleep(0.3)
        block.multi()
        raise AssertionError(f"the block for {key} ran without its WATCH, and returned {block.set(key, 'stale').execute()}")
    with client.pipeline(transaction=True) as block:
        previous, current = block.set(key + ":order", number, get=True).get(key + ":order").execute()
    assert int(previous or 0) < number == int(current), f"SET {key} {number} replaced {previous}, and GET returned {current}"


def check_until_recovered(client, key):
    for number in itertools.count(1):
        assert not recovery_expired.is_set(), f"{key} has not recovered"
        is_final = input_ended.is_set()
        try:
            check_watch_and_order(client, key, number)
            if is_final:
                return
        except ERRORS:
            time.sleep(0.1)
            if isinstance(client, redis.RedisCluster):
                with suppress(*ERRORS):
                    client.nodes_manager.initialize()


with ThreadPoolExecutor(12) as pool:
    host, port = sys.argv[1].split(":")
    checks = [
        pool.submit(check_until_recovered, kind(host, int(port), socket_timeout=3, retry=Retry(NoBackoff(), 0)), f"{{{tag}}}{kind.__name__}")
        for kind in (redis.Redis, redis.RedisCluster)
        for tag in "abcdef"
    ]
    print("counting", flush=True)
    sys.stdin.read()
    input_ended.set()
    timer = threading.Timer(10, recovery_expired.set)
    timer.daemon = True
    timer.start()
    for check in checks:
        check.result()
