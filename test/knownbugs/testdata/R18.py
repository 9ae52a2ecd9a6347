"""A shard acknowledges no write for over 5 s while the regions are split in two.

Trigger: the black-box test's split round, just after a node's outage, while shards keep moving.
One side always has two of a shard's three voters.
Probable cause: a shard that is inside a voter swap needs two quorums, which can be on different sides.
The control injects no fault, and counts every gap.
"""

import os
import re
import subprocess
import sys

from harness import BASE_PORT, BINARY


def main() -> int:
    result = subprocess.run(
        ["go", "test", "./test/blackbox", "-count", "1", "-v", "-run", "TestPromises", "-binary", BINARY, "-port", str(BASE_PORT), "-seed", "41",
         "-duration", "30s", "-nodes-per-region", "2", "-shards", "4", "-faults", "none" if "--control" in sys.argv else "all"],
        cwd=os.environ["SUNKV_SOURCE"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if result.returncode or "write gaps:" not in result.stdout:
        raise RuntimeError(f"TestPromises failed: {result.stdout[-2000:]}")
    if not (split := re.search(r"([0-9.]+) round (?:split|none)", result.stdout)):
        raise RuntimeError("the run did not reach the split round")
    # Gaps in other rounds can be due to a lost quorum.
    gaps = [gap[0] for gap in re.finditer(r"\w+ acknowledged no write for .* from ([0-9.]+)", result.stdout)
            if "--control" in sys.argv or abs(float(gap[1]) - float(split[1])) < 1]
    print(f"expected no write gap above 5 s; got {gaps}")
    return int(bool(gaps))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
