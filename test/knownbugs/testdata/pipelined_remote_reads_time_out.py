"""A node without a lease forwards reads, and a healthy shard on idle links answers them.

Trigger: no fault. One pipeline of 100 `GETRANGE key 0 79` for documents of 200 KB, at a node without a read lease. The replies total 8 KB.
Cause: a merged read stops after 1 MiB of accessed records, and a connection has one read per shard in flight. So each round trip answers
six commands, and the rest reach their deadline.
--control sends the same commands in one MULTI block.
"""
import sys
import time

import harness

DOCUMENT_COUNT = 100


def main():
    with harness.start_dev_cluster("--node-flag=--cache-mib=64") as cluster:
        writer, reader = cluster.create_client("tokyo"), cluster.create_client("frankfurt")
        for first in range(0, DOCUMENT_COUNT, 5):
            words = [word for number in range(first, first + 5) for word in (f"{{acme}}doc:{number}", "x" * 200_000)]
            if writer.retry_command("MSET", *words) != "OK":
                raise RuntimeError("the documents were not written")
        cluster.pin_shard("acme", "tokyo")
        if reader.retry_command("STRLEN", "{acme}doc:0") != 200_000:
            raise RuntimeError("frankfurt cannot read")
        commands = [("GETRANGE", f"{{acme}}doc:{number}", 0, 79) for number in range(DOCUMENT_COUNT)]
        start = time.monotonic()
        replies = reader.send_pipeline([("MULTI",), *commands, ("EXEC",)] if "--control" in sys.argv else commands)
        seconds = time.monotonic() - start
    errors = [reply for reply in replies if isinstance(reply, harness.ReplyError)]
    print(f"expected no error in {DOCUMENT_COUNT} reads of an idle, healthy cluster, got {len(errors)} after {seconds:.1f} s: {errors[:1]}")
    return int(bool(errors))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
