"""Usage: python3 check_redis_py.py standalone|cluster WRITER_ADDRESS READER_ADDRESS SHARD"""

import select
import sys
import unittest

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

mode, writer_address, reader_address, shard = sys.argv[1:]
document_key, events_key, count_key = (f"{{{shard}}}{name}" for name in ("document", "events", "count"))
checker = unittest.TestCase()


def connect_client(address):
    host, port = address.split(":")
    client_class = redis.RedisCluster if mode == "cluster" else redis.Redis
    return client_class(host=host, port=int(port), decode_responses=True, socket_timeout=30, retry=Retry(NoBackoff(), 0))


def create_document(writer, token):
    block = writer.pipeline(transaction=True)
    block.execute_command("ONCE", document_key, token)
    block.execute_command("REQUIRE", document_key, "ABSENT")
    block.hset(document_key, "version", 1)
    block.xadd(events_key, {"type": "created"})
    return block.execute()


def check_blocks(writer, reader):
    checker.assertEqual(create_document(writer, "token"), create_document(writer, "token"))
    with checker.assertRaisesRegex(redis.exceptions.ExecAbortError, "REQUIRE failed"):
        create_document(writer, "other token")
    [(_, entries)] = reader.xread({events_key: 0}, block=1000)
    checker.assertEqual([fields for _, fields in entries], [{"type": "created"}])

    with writer.pipeline(transaction=True) as block, checker.assertRaises(redis.WatchError):
        block.watch(document_key)
        reader.hincrby(document_key, "version", 1)
        block.multi()
        block.delete(document_key)
        block.execute()
    checker.assertEqual(reader.hgetall(document_key), {"version": "2"})


def count_until_input_ends(writer, reader):
    print("counting", flush=True)
    count = 0
    while count == 0 or not select.select([sys.stdin], [], [], 0)[0]:
        replies = writer.pipeline(transaction=False).incr(count_key).get(count_key).incr(count_key).execute()
        checker.assertEqual(replies, [count + 1, str(count + 1), count + 2])
        count += 2
        checker.assertEqual(reader.get(count_key), str(count))


if __name__ == "__main__":
    clients = connect_client(writer_address), connect_client(reader_address)
    check_blocks(*clients)
    count_until_input_ends(*clients)
