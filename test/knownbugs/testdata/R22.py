"""Unread replies of blocks that write exceed a node's memory bound.

Trigger: no fault. 500 connections pipeline a block of INCR and a large MGET, and read nothing.
This runs TestUnreadRepliesOfWritesStayWithinTheMemoryBound, which needs -bounds. journal/bug-R22.md has the cause.
"""

import os
import re
import subprocess
import sys

from harness import BINARY


def main() -> int:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-3:])
    result = subprocess.run(["go", "test", "./test/faults", "-count", "1", "-v", "-timeout", "3m", "-run", "UnreadReplies", "-bounds", "-binary", BINARY],
                            cwd=os.environ["SUNKV_SOURCE"], env=os.environ | {"GOMAXPROCS": "32"}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if not (outcome := re.search(r"(EXPECTED FAILURE|UNEXPECTED PASS).*", result.stdout)):
        raise RuntimeError(f"the test reported no outcome: {result.stdout[-2000:]}")
    print(outcome[0])
    return int(outcome[1] == "EXPECTED FAILURE")


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
