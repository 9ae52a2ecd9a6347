"""A busy node whose data exceeds its cache keeps a read p99 of 10 ms while it receives copies.

This runs BenchmarkReadLatency/disk of test/scale, which needs 8 cores and builds its own binary from SUNKV_SOURCE.
The control evaluates the same load before the copies start. If that misses the target, as on a busy machine, the run has no verdict.
"""

import os
import re
import subprocess
import sys
import traceback

from harness import BASE_PORT

TARGET_P99_MS = 10
BUSY_MACHINE_STATUS = 3


def check_promise():
    command = ["go", "test", "./test/scale", "-run", "^$", "-benchtime", "1x", "-bench", "ReadLatency/disk", "-port", str(BASE_PORT)]
    output = subprocess.run(command, cwd=os.environ["SUNKV_SOURCE"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
    print(output)
    metrics = {unit: float(value) for value, unit in re.findall(r"([\d.]+) (p99-ms\S*)", output)}
    baseline_ms = metrics["p99-ms-before-staging"]
    if baseline_ms > TARGET_P99_MS:
        print(f"the read p99 before the copies is {baseline_ms} ms, expected at most {TARGET_P99_MS} ms")
        sys.exit(BUSY_MACHINE_STATUS)
    # A failed benchmark prints no p99-ms.
    if "--control" not in sys.argv and (missed_deadline := re.search(r"read p99 is .*", output)):
        return False, missed_deadline[0]
    p99_ms = baseline_ms if "--control" in sys.argv else metrics["p99-ms"]
    return p99_ms <= TARGET_P99_MS, f"expected a read p99 of at most {TARGET_P99_MS} ms; got {p99_ms} ms, and {baseline_ms} ms before the copies"


if __name__ == "__main__":
    try:
        is_kept, summary = check_promise()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
