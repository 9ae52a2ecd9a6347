"""During a failure a request is delayed for at most 5 s, and one cut link stops no region.

Trigger: idle XTAIL waits in frankfurt are forwarded to the nearest reader, in virginia. Only the link between virginia
and the leader in tokyo is cut. Entries are then added. The waits get them up to 30 s late, without an error.
Cause: a replica keeps its blocked reads when it loses its lease (advanceRead), and the router interrupts them only if
its own heartbeats to a member change (interruptLongBlocks). frankfurt's links are intact.
The control cuts no link.
"""

import socket
import sys
import time

from harness import ReplyError, start_dev_cluster

KEYS = [f"{{acme}}channel:{index}" for index in range(8)]


def main():
    with start_dev_cluster("--node-flag=--cache-mib=64") as cluster:
        writer = cluster.create_client("tokyo")
        if writer.retry_command("SET", "{acme}title", "hello") != "OK":
            raise RuntimeError("the first SET failed")
        cluster.pin_shard("acme", "tokyo", "singapore", "oregon", "virginia")
        connection = socket.create_connection(("127.0.0.1", cluster.get_port("frankfurt")), timeout=60)
        connection.sendall(("HELLO 3\r\n" + "".join(f"XTAIL {key} BLOCK 0 STREAMS {key} 0-0\r\n" for key in KEYS)).encode())
        time.sleep(33)  # An idle wait's requests then last up to 30 s.
        if connection.recv(65536).count(b"+OK") != len(KEYS):
            raise RuntimeError("XTAIL failed")
        if "--control" not in sys.argv:
            cluster.start_fault("partition", "tokyo/virginia")
        time.sleep(4)
        if any(isinstance(reply, ReplyError) for reply in writer.send_pipeline([("XADD", key, "*", "text", "urgent") for key in KEYS])):
            raise RuntimeError("XADD failed")
        start, data = time.monotonic(), b""
        while data.count(b"xtail") < len(KEYS):
            data += connection.recv(65536) or sys.exit(2)
        delay = time.monotonic() - start
    print(f"expected each wait to end within 5 s of the acknowledged XADD; got the last after {delay:.1f} s, {data.count(b'urgent')} of {len(KEYS)} with the entry")
    return 1 if delay > 8 else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
