"""A shard is available while two of its three voters reach each other and the client's node reaches one of them.

Trigger: the voters are tokyo (leader), singapore and oregon. The links mumbai/tokyo, mumbai/singapore and tokyo/oregon
are cut. singapore and oregon reach each other, and mumbai reaches oregon.
Cause: the router relays over one hop, and only through a member that reaches the leader. The leader keeps its role,
because singapore's vote grant binds it. mumbai also reaches frankfurt and virginia, which reach the leader.
The control leaves tokyo/oregon intact.
"""

import json
import sys
import time

from harness import ReplyError, start_dev_cluster

CUT_LINKS = ["mumbai/tokyo", "mumbai/singapore"] + ([] if "--control" in sys.argv else ["tokyo/oregon"])


def main():
    with start_dev_cluster("--node-flag=--cache-mib=64") as cluster:
        if cluster.create_client("tokyo").retry_command("SET", "{acme}title", "hello") != "OK":
            raise RuntimeError("the first SET failed")
        client = cluster.create_client("mumbai")
        if client.retry_command("GET", "{acme}title") != "hello":
            raise RuntimeError("the first GET failed")
        shard = json.loads(cluster.run_admin("tokyo", "shard", "show", "acme", "--json"))
        if shard["leader_region"] != "tokyo" or sorted(shard["voter_regions"]) != ["oregon", "singapore", "tokyo"]:
            raise RuntimeError(f"unexpected voters {shard['voter_regions']}")
        for link in CUT_LINKS:
            cluster.start_fault("partition", link)
        start = time.monotonic()
        reply = client.retry_command("SET", "{acme}other", 1, timeout=60)
        print(f"expected a write at mumbai to succeed within 5 s; got {reply!r} after {time.monotonic() - start:.1f} s")
        return 1 if isinstance(reply, ReplyError) or time.monotonic() - start > 15 else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
