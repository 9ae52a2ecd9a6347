"""Usage: python3 check_redis_py_timeout.py ADDRESS

Sends INCR {a}STYLE once in each style of pipeline, with the options of docs/guide/clients.md. Each must time out.
"""

import sys
import unittest

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

host, port = sys.argv[1].split(":")
for style, client_class, is_transaction in (
    ("standalone", redis.Redis, False),
    ("transaction", redis.RedisCluster, True),
    ("plain", redis.RedisCluster, False),
):
    client = client_class(host=host, port=int(port), socket_timeout=2, retry=Retry(NoBackoff(), 0))
    with unittest.TestCase().assertRaises(redis.TimeoutError):
        client.pipeline(transaction=is_transaction).incr(f"{{a}}{style}").execute()
