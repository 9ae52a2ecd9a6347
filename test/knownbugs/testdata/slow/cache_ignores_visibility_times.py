"""With bounded clocks, a read of a key that another region is writing waits only twice the clocks' error, for four of five commits.

Trigger: frankfurt reads from a leased cache, while tokyo increments the key about twice a second.
Cause: the visibility time is the predicted commit, but a cache gets the entry's effects half a round trip later. Reads wait in between.
The control pins a replica in frankfurt instead.
"""

import base64
import os
import sys
import threading
import time
import traceback

import harness

IS_CONTROL = "--control" in sys.argv
KEY, SLOW_SECONDS = "{acme}counter", 0.04


def run_case():
    with harness.start_dev_cluster("--node-flag=--cache-mib=64", "--bounded-clocks") as cluster:
        writer, reader = cluster.create_client("tokyo"), cluster.create_client("frankfurt")
        assert writer.retry_command("SET", KEY, 0) == "OK", "the first SET failed"
        if IS_CONTROL:
            cluster.pin_shard("acme", "tokyo", "frankfurt", "singapore")
        else:
            # The shard is too large to be copied during the measurement.
            for batch_index in range(30):
                pairs = [word for index in range(100) for word in (f"{{acme}}{batch_index}:{index}", base64.b64encode(os.urandom(24000)).decode())]
                assert writer.retry_command("MSET", *pairs) == "OK", "an MSET failed"
            cluster.run_admin("tokyo", "settings", "--link-mbit-s", 5)
        start_time = time.monotonic() + 12
        end_time, write_times, read_seconds = start_time + 20, [], []

        def send_writes():
            while time.monotonic() < end_time:
                if isinstance(writer.send_command("INCR", KEY), int):
                    write_times.append(time.monotonic())
                time.sleep(0.3)

        thread = threading.Thread(target=send_writes)
        thread.start()
        while (request_time := time.monotonic()) < end_time:
            reader.send_command("GET", KEY)
            if request_time > start_time:
                read_seconds.append(time.monotonic() - request_time)
            time.sleep(0.02)
        thread.join()
        print(*(line for line in cluster.run_admin("tokyo", "shard", "show", "acme").splitlines() if line.startswith(("reader_regions", "cache_regions"))), sep="\n")
    write_count, slow_seconds = sum(write_time > start_time for write_time in write_times), sorted(seconds for seconds in read_seconds if seconds > SLOW_SECONDS)
    assert write_count >= 20 and len(read_seconds) >= 200, f"only {write_count} writes and {len(read_seconds)} reads ran, so frankfurt had no lease"
    median = f", for {slow_seconds[len(slow_seconds) // 2] * 1000:.0f} ms in the median" if slow_seconds else ""
    print(f"expected a read to wait over {SLOW_SECONDS * 1000:.0f} ms for at most a fifth of {write_count} writes, got {len(slow_seconds)} such waits{median}")
    return 1 if len(slow_seconds) > write_count / 2 else 0


if __name__ == "__main__":
    try:
        sys.exit(run_case())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
