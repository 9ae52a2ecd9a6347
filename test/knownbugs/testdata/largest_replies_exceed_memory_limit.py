"""Nodes exceed a memory limit of 1 GiB while 500 clients pipeline writes whose unread replies hold values of 4 MiB.

--control uses values of 1 MiB, and replies of about the same size.
"""

import os
import socket
import subprocess
import sys
import time

from harness import start_process_cluster

LIMIT_MIB, SHARD_COUNT, CONNECTION_COUNT, MAX_REPLY_BYTES = 1024, 40, 500, 8 << 20
value_bytes = 1 << 20 if "--control" in sys.argv else (4 << 20) - 1024
os.environ.update(GOMEMLIMIT=f"{LIMIT_MIB}MiB", GOMAXPROCS="24")

with start_process_cluster(3) as cluster:
    for index in range(SHARD_COUNT):
        assert cluster.create_client("tokyo").retry_command("SET", f"{{s{index}}}key", "v" * value_bytes) == "OK"
    connections = [socket.create_connection(("127.0.0.1", cluster.get_port("tokyo"))) for _ in range(CONNECTION_COUNT)]
    for index, connection in enumerate(connections):
        tag = f" {{s{index % SHARD_COUNT}}}"
        keys = f"{tag}key" * ((MAX_REPLY_BYTES - 1) // value_bytes)
        connection.sendall(f"MULTI\r\nINCR{tag}count\r\nMGET{keys}\r\nEXEC\r\n".encode() * 100)
    process_ids = ",".join(str(process.pid) for process in cluster.processes.values())
    peak_mib, deadline = 0, time.monotonic() + 16
    while time.monotonic() < deadline:
        peak_mib = max(peak_mib, *(int(resident_kib) >> 10 for resident_kib in subprocess.check_output(["ps", "-o", "rss=", "-p", process_ids]).split()))
        time.sleep(0.1)
print(f"a node had {peak_mib} MiB resident, expected at most {LIMIT_MIB}")
sys.exit(peak_mib > LIMIT_MIB)
