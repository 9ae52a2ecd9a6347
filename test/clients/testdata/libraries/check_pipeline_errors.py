"""retry_call repeats a pipeline after a transient error of one of its commands, and after no other error."""
import redis

from sunkv_redis_py import retry_call
from support import FIRST_URL, require_equal, run_check


def check_errors():
    client, codes = redis.Redis.from_url(FIRST_URL), ["UNAVAILABLE", "TRYAGAIN", "UNKNOWN", "WRONGTYPE", "UNAVAILABLE"]

    def send_pipeline():
        with client.pipeline(transaction=False) as pipeline:
            pipeline.eval("return redis.error_reply(ARGV[1] .. ' injected')", 0, codes.pop(0)).execute()

    try:
        retry_call(send_pipeline)
    except redis.ResponseError as error:
        require_equal(f"after {error}, the remaining codes", codes, ["UNAVAILABLE"])
    else:
        raise AssertionError("WRONGTYPE was not raised")


run_check(check_errors)
