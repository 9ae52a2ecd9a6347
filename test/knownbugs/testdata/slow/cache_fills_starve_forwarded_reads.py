"""Bulk data is budgeted and never starves live traffic, and a shard with a quorum and no fault serves its reads.

Trigger: no fault. Clients in frankfurt send 300 EXISTS commands a second for documents of 50 KB in tokyo's shard. The links have
20 Mbit/s, which link_mbit_s states. The commands and their replies need under 0.5 Mbit/s.
Cause: once frankfurt has a leased cache, the reply to each miss also carries the whole document as a fill, without a budget.
--control uses the policy `static`, under which frankfurt gets no cache and forwards every read.
"""
import collections
import os
import random
import re
import sys
import threading
import time
import urllib.request

import harness

DOCUMENT_COUNT, DOCUMENT_BYTES, LINK_MBIT_S = 2000, 50000, 20
CLIENT_COUNT, READ_INTERVAL_SECONDS, LOAD_SECONDS = 100, 1 / 3, 25
# The reads of the first seconds may be delayed or refused, as in a handoff.
GRACE_SECONDS, MAX_FAILED_SHARE = 5, 0.01
IS_CONTROL = "--control" in sys.argv


def count_subscriptions(port):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    metrics = opener.open(f"http://127.0.0.1:{port + 1}/metrics", timeout=10).read().decode()
    return int(float(re.search(r"^sunkv_cache_subscriptions_total (\S+)$", metrics, re.MULTILINE)[1]))


def create_documents(cluster):
    writer = cluster.create_client("tokyo")
    for first_index in range(0, DOCUMENT_COUNT, 20):
        pairs = [word for index in range(first_index, first_index + 20) for word in (f"{{docs}}{index}", os.urandom(DOCUMENT_BYTES // 2).hex())]
        if (reply := writer.retry_command("MSET", *pairs)) != "OK":
            raise RuntimeError(f"MSET failed: {reply}")


def read_documents(client, start_time, replies):
    time.sleep(random.random() * READ_INTERVAL_SECONDS)
    while (send_time := time.monotonic()) < start_time + LOAD_SECONDS:
        reply = client.send_command("EXISTS", f"{{docs}}{random.randrange(DOCUMENT_COUNT)}")
        if send_time > start_time + GRACE_SECONDS:
            replies.append(reply)
        time.sleep(max(send_time + READ_INTERVAL_SECONDS - time.monotonic(), 0))


def main():
    replies = []
    with harness.start_dev_cluster("--node-flag=--cache-mib=256", "--policy", "static" if IS_CONTROL else "predictive") as cluster:
        create_documents(cluster)
        cluster.run_admin("tokyo", "settings", "--link-mbit-s", LINK_MBIT_S)
        for region in set(harness.REGIONS) - {"frankfurt"}:
            cluster.start_fault("cap", f"{region}/frankfurt", value=LINK_MBIT_S)
        time.sleep(3)
        start_time = time.monotonic()
        threads = [threading.Thread(target=read_documents, args=[cluster.create_client("frankfurt"), start_time, replies]) for _ in range(CLIENT_COUNT)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        subscription_count = count_subscriptions(cluster.get_port("frankfurt"))
    errors = collections.Counter(reply[:90] for reply in replies if reply != 1)
    print(f"frankfurt opened {subscription_count} subscriptions; errors: {dict(errors)}")
    print(f"expected at most {MAX_FAILED_SHARE:.0%} of the reads from second {GRACE_SECONDS} to {LOAD_SECONDS} to fail, "
          f"got {errors.total()} of {len(replies)} ({errors.total() / len(replies):.0%})")
    return 1 if errors.total() > MAX_FAILED_SHARE * len(replies) else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
