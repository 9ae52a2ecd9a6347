"""A connection that subscribes again to a channel to which it has published has messages refused.

Trigger: no fault. Ten times a second, one RESP3 connection sends SUBSCRIBE, PUBLISH and UNSUBSCRIBE for the same channel.
Cause: each round takes two round trips, and admitTopicCommand (internal/redis/server/topic_order.go) refuses the excess.
The control uses a new channel each time.
"""

import socket
import sys
import time
import traceback

import harness


def run_case(is_control: bool) -> tuple[bool, str]:
    with harness.start_dev_cluster("--node-flag=--cache-mib=64") as cluster:
        time.sleep(2)
        with socket.create_connection(("127.0.0.1", cluster.get_port("tokyo")), timeout=60) as connection:
            connection.sendall(b"HELLO 3\r\n")
            for index in range(100):
                channel = f"{{team}}room{index if is_control else 0}"
                connection.sendall(f"SUBSCRIBE {channel}\r\nPUBLISH {channel} message\r\nUNSUBSCRIBE {channel}\r\n".encode())
                time.sleep(0.1)
            start_time = time.monotonic()
            connection.sendall(b"PING\r\n")
            error_count = 0
            replies = connection.makefile("rb")
            while (line := replies.readline()) != b"+PONG\r\n":
                assert line, "the connection closed before PONG"
                error_count += line.startswith(b"-UNAVAILABLE")
            delay = time.monotonic() - start_time
    return delay < 5 and error_count == 0, f"expected no error, and the last reply within 5 s; {error_count} of 100 PUBLISH failed, and it took {delay:.1f} s"


if __name__ == "__main__":
    try:
        is_kept, summary = run_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
