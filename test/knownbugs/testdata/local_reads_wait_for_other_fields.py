"""Local reads wait for writes in flight to another field or member, which cannot change their reply.

Trigger: no fault. tokyo keeps overwriting the field "counter" and adding an existing member, while frankfurt reads with its lease.
Cause: REQUIRE FIELD, HKEYS, HSCAN, SSCAN and SINTER have the default scopeValue (internal/redis/command/table.go), and SCAN always conflicts.
The control writes to other keys.
"""

import statistics
import sys
import threading
import time
import traceback

import harness

READS = {
    "HGET": [["HGET", "{acme}hash", "owner"]],
    "REQUIRE": [["MULTI"], ["REQUIRE", "{acme}hash", "FIELD", "owner", "EQ", "ada"], ["HGET", "{acme}hash", "owner"], ["EXEC"]],
    "HKEYS": [["HKEYS", "{acme}hash"]],
    "HSCAN": [["HSCAN", "{acme}hash", 0, "MATCH", "owner"]],
    "SSCAN": [["SSCAN", "{acme}set", 0, "MATCH", "ada"]],
    "SINTER": [["SINTER", "{acme}set", "{acme}admins"]],
    "SCAN": [["SCAN", 0, "MATCH", "{acme}admins"]],
}


def run_case(is_control: bool) -> tuple[bool, str]:
    suffix, is_stopped = "2" if is_control else "", threading.Event()
    with harness.start_dev_cluster() as cluster:
        writer, reader = cluster.create_client("tokyo"), cluster.create_client("frankfurt")
        for command in (["HSET", "{acme}hash", "owner", "ada", "counter", 0], ["SADD", "{acme}set", "ada", "bob"], ["SADD", "{acme}admins", "ada"]):
            assert isinstance(writer.retry_command(*command), int)
        cluster.pin_shard("acme", "tokyo", "frankfurt")

        def run_writer(delay_seconds: float) -> None:
            time.sleep(delay_seconds)
            client = cluster.create_client("tokyo")
            while not is_stopped.is_set():
                client.send_pipeline([["HINCRBY", "{acme}hash" + suffix, "counter", 1], ["SADD", "{acme}set" + suffix, "bob"]])

        def measure_read_ms(commands: list) -> float:
            start = time.monotonic()
            assert not isinstance(reader.send_pipeline(commands)[-1], harness.ReplyError)
            return (time.monotonic() - start) * 1000

        for index in range(3):
            threading.Thread(target=run_writer, args=[0.08 * index], daemon=True).start()
        time.sleep(2)
        median_ms = {name: round(statistics.median(measure_read_ms(commands) for _ in range(9)), 1)
                     for name, commands in READS.items() if name != "SCAN" or not is_control}
        is_stopped.set()
    assert median_ms["HGET"] < 20, median_ms
    return max(median_ms.values()) < 100, f"expected local reads without a wait; the median latencies in ms are {median_ms}"


if __name__ == "__main__":
    try:
        is_kept, summary = run_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
