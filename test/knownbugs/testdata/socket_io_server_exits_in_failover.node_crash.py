"""A Socket.IO server with the Redis Streams adapter and connection state recovery exits if its node crashes.

Trigger: as in socket_io_server_exits_in_failover.py, but the server's node is killed 1 s after the user disconnects.
Cause: ioredis rejects the pending SET when its connection closes, and the adapter's persistSession ignores that promise.
--control kills no node.
"""

import sys

from socket_io_server_exits_in_failover import report_case

if __name__ == "__main__":
    sys.exit(report_case(is_node_crash=True))
