"""A node stays within its memory limit, also in a restore.

Trigger: a cluster with a limit of 1 GiB restores a backup file with 32 shards, each of one value of 4 MiB. No fault is needed.
Cause: a large value is loaded in up to 64 fragments, each of which rewrites the whole record on every voter. Only the fragments' own bytes are budgeted.
"""

import os
import re
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import harness

LIMIT_MIB, SHARD_COUNT, SHARD_BYTES = 1024, 32, 4_190_000


def run_command(cluster: harness.Cluster, node_name: str, *arguments: object) -> subprocess.CompletedProcess[str]:
    admin_address = f"127.0.0.1:{cluster.get_port(node_name) + 1}"
    return subprocess.run([harness.BINARY, *map(str, arguments), "--admin", admin_address], capture_output=True, text=True, timeout=150)


def read_peaks_mib(cluster: harness.ProcessCluster) -> list[int]:
    return [int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) >> 10 for process in cluster.processes.values()]


def run_case(is_control: bool) -> int:
    """The control has the same bytes in 40 values per shard."""
    os.environ.update(GOMEMLIMIT=f"{LIMIT_MIB}MiB", GOMAXPROCS="24")
    value_count = 40 if is_control else 1
    with tempfile.TemporaryDirectory() as directory:
        backup_path = Path(directory, "all.backup")
        with harness.start_process_cluster(3) as cluster:
            client = cluster.create_client("tokyo")
            for shard_index in range(SHARD_COUNT):
                for value_index in range(value_count):
                    assert client.retry_command("SET", f"{{workspace{shard_index}}}{value_index}", os.urandom(SHARD_BYTES // value_count // 2).hex()) == "OK"
            cluster.run_admin("tokyo", "backup", backup_path)
            print(f"the nodes that have written and saved the values had at most {read_peaks_mib(cluster)} MiB resident")
        with harness.start_process_cluster(3) as cluster:
            start = time.monotonic()
            result = run_command(cluster, "tokyo", "restore", backup_path)
            peaks_mib = read_peaks_mib(cluster)
            print(f"the restore exits with {result.returncode} after {time.monotonic() - start:.0f} s; expected at most {LIMIT_MIB} MiB resident per node, got {peaks_mib}")
            return 1 if max(peaks_mib) > LIMIT_MIB else 0


if __name__ == "__main__":
    try:
        sys.exit(run_case("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
