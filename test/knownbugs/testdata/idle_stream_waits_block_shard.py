"""A node holds 50,000 waits, and a shard with a quorum is available.

Trigger: no fault. 20,000 idle XTAIL waits on distinct streams of one shard (one inbox per user of a workspace).
Cause: a blocked read counts as a pending request. Replica.Read refuses all reads beyond maxShardRequestCount (8,192), so
further waits end with UNAVAILABLE. From shardLimit (16,384) on, the router also refuses the shard's writes at that node.
The control has 7,000 waits.
"""

import socket
import sys
import threading
import time

from harness import ReplyError, start_dev_cluster

WAIT_COUNT = 7000 if "--control" in sys.argv else 20000


def encode_command(*words):
    return (f"*{len(words)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in map(str, words))).encode()


def encode_wait(index):
    return encode_command("XTAIL", index, "BLOCK", 0, "STREAMS", f"{{acme}}inbox:{index}", "$")


def renew_failed_waits(connection, lock, errors):
    """Start a wait again after its error, as a client that tails a stream does."""
    previous = b""
    try:
        for line in connection.makefile("rb"):
            if line.startswith(b"-"):
                errors.append(line.decode().strip())
                with lock:
                    connection.sendall(encode_wait(int(previous)))
            previous = line
    except (OSError, ValueError):
        pass


def main():
    with start_dev_cluster("--node-flag=--cache-mib=64") as cluster:
        if cluster.create_client("tokyo").retry_command("SET", "{acme}title", "hello") != "OK":
            raise RuntimeError("the first SET failed")
        cluster.pin_shard("acme", "tokyo")
        remote = cluster.create_client("virginia")
        if remote.retry_command("GET", "{acme}title") != "hello":
            raise RuntimeError("the first GET failed")
        connection, lock, errors = socket.create_connection(("127.0.0.1", cluster.get_port("tokyo"))), threading.Lock(), []
        threading.Thread(target=renew_failed_waits, args=(connection, lock, errors), daemon=True).start()
        connection.sendall(encode_command("HELLO", 3))
        for start in range(0, WAIT_COUNT, 100):
            with lock:
                connection.sendall(b"".join(map(encode_wait, range(start, start + 100))))
            time.sleep(0.03)
        time.sleep(10)
        local, reads, writes, end = cluster.create_client("tokyo"), [], [], time.monotonic() + 20
        while time.monotonic() < end:
            reads.append(remote.send_command("GET", "{acme}title"))
            writes.append(local.send_command("SET", "{acme}other", 1))
        connection.close()
        failed_reads, failed_writes = ([reply for reply in replies if isinstance(reply, ReplyError)] for replies in (reads, writes))
        print(f"expected {WAIT_COUNT} idle waits to be held, and every command to succeed; got {len(errors)} failed waits {errors[:1]}, "
              f"{len(failed_reads)} of {len(reads)} failed GETs {failed_reads[:1]}, {len(failed_writes)} of {len(writes)} failed SETs {failed_writes[:1]}")
        return 1 if len(failed_reads) + len(failed_writes) > 2 or len(errors) > 100 else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
