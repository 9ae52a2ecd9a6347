"""A standalone and a cluster client increment shared counters with update_value while nodes fail. Each call must add exactly 1."""
from concurrent.futures import ThreadPoolExecutor

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from sunkv_redis_py import retry_call, update_value
from support import HASH_TAG, LAST_URL, require_equal, run_check, start_faults

KEY_COUNT = 16


def increment_counter(client, key, has_faults):
    values = []
    while has_faults():
        values.append(update_value(client, key, lambda value: int(value or 0) + 1))
    return values


def check_counters():
    clients = [kind.from_url(LAST_URL, socket_timeout=3, retry=Retry(NoBackoff(), 0)) for kind in (redis.Redis, redis.RedisCluster)]
    has_faults, keys = start_faults(), [f"{HASH_TAG}counter:{index}" for index in range(KEY_COUNT)]
    with ThreadPoolExecutor(KEY_COUNT * len(clients)) as executor:
        futures = {key: [executor.submit(increment_counter, client, key, has_faults) for client in clients] for key in keys}
    for key in keys:
        values = sorted(value for future in futures[key] for value in future.result())
        require_equal(f"results for {key}", values, list(range(1, int(retry_call(lambda: clients[0].get(key))) + 1)))


run_check(check_counters, 600)
