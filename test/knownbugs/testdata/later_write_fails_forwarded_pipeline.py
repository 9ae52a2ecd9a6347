"""On an idle link of 5 Mbit/s, one later write fails part of a forwarded pipeline that needs 0.7 s of the link.

Trigger: a connection in singapore sends 420 SETs of 1,000 bytes to a shard led in tokyo. Another sends one small SET 0.3 s later.
Cause: isWriteWindowFull delays the pipeline's end, and shedWrites fails it after 550 ms if a younger write exists. Passes on 50749f6.
--control omits the small SET.
"""

import collections
import sys
import threading
import time

import harness

PIPELINE_COUNT, COMMAND_COUNT, VALUE_BYTES = 6, 420, 1000


def main() -> int:
    with harness.start_dev_cluster("--link-mbit-s", "5", "--policy", "static") as cluster:
        client = cluster.create_client("singapore")
        if any(writer.retry_command("SET", "{acme}key", 1) != "OK" for writer in (cluster.create_client("tokyo"), client)):
            raise RuntimeError("the shard was not created")
        errors, results = collections.Counter(), []
        for _ in range(PIPELINE_COUNT):
            time.sleep(1)
            if "--control" not in sys.argv:
                threading.Timer(0.3, cluster.create_client("singapore").send_command, ["SET", "{acme}small", 1]).start()
            start_time = time.monotonic()
            replies = client.send_pipeline([("SET", f"{{acme}}key{index}", "v" * VALUE_BYTES) for index in range(COMMAND_COUNT)])
            errors.update(reply for reply in replies if reply != "OK")
            results.append((COMMAND_COUNT - replies.count("OK"), round(time.monotonic() - start_time, 2)))
    print(f"expected no error; (error count, seconds) per pipeline: {results}; {dict(errors)}")
    return 1 if errors else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
