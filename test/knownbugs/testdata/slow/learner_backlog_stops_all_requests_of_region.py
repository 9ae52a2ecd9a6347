"""If its link to the leader is cut or slow, a node relays, so one link stops no region.

Trigger: tokyo writes 10 Mbit/s, and frankfurt, which has a learner, reads and sends five small writes a second. Only the link
between those two falls from 50 to 5 Mbit/s. Frankfurt's own requests need a third of that, and all other links are idle.
Cause: the appends for the learner queue ahead of the replies to writes and probes. Heartbeats have their own connection, so the
leader does not count as slow, and no relay is sought. The control cuts that link completely.
"""

import asyncio
import collections
import json
import os
import random
import re
import resource
import sys
import time
import traceback
import urllib.request

import harness

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def encode_command(*words):
    words = [word if isinstance(word, bytes) else str(word).encode() for word in words]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)


def read_metrics(port):
    try:
        text = OPENER.open(f"http://127.0.0.1:{port + 1}/metrics", timeout=5).read().decode()
    except OSError:
        return collections.Counter()
    return collections.Counter({line.rpartition(" ")[0]: float(line.rpartition(" ")[2]) for line in text.splitlines() if line and line[0] != "#"})


class Pool:
    """Connections to one node, with one request in flight on each, so that no request waits behind another."""

    def __init__(self, port):
        self.port, self.idle_connections = port, []

    async def send_command(self, *words):
        """Return the reply's first line, or the body of a bulk string. Errors start with "-"."""
        try:
            while self.idle_connections and self.idle_connections[-1][0].at_eof():
                self.idle_connections.pop()[1].close()
            reader, writer = self.idle_connections.pop() if self.idle_connections else await asyncio.open_connection("127.0.0.1", self.port)
            writer.write(encode_command(*words))
            line = await reader.readuntil(b"\r\n")
            if line[:1] == b"$" and line[1:2] != b"-":
                line = b"$" + await reader.readexactly(int(line[1:]) + 2)
            self.idle_connections.append((reader, writer))
            return line[:-2]
        except (OSError, asyncio.IncompleteReadError):
            return b"-IO"


async def run_all(items, function, concurrency):
    iterator = iter(items)

    async def run_worker():
        for item in iterator:
            await function(item)

    await asyncio.gather(*(run_worker() for _ in range(concurrency)))


async def retry_command(pool, *words, timeout=90):
    deadline = time.monotonic() + timeout
    while (reply := await pool.send_command(*words))[:1] == b"-":
        if time.monotonic() > deadline:
            raise TimeoutError(f"{words[:2]} still failed after {timeout} s: {reply}")
        await asyncio.sleep(0.2)
    return reply


async def run_at_rate(rate, send_request):
    """Start send_request at a constant rate per second, whatever its latency."""
    tasks, last_time, credit = set(), time.monotonic(), 0.0
    while True:
        await asyncio.sleep(0.01)
        now = time.monotonic()
        credit, last_time = credit + rate * min(now - last_time, 0.1), now
        while credit >= 1:
            credit -= 1
            tasks.add(task := asyncio.ensure_future(send_request()))
            task.add_done_callback(tasks.discard)


def classify_error(reply):
    return re.sub(r"\"[^\"]*\"|\d+", "#", reply.decode(errors="replace"))[:150]


class SlowLinkLoad:
    """tokyo writes 10 Mbit/s to ten shards, and frankfurt reads one small key of each, from a learner with a lease."""

    def __init__(self, cluster):
        self.cluster, self.shards, self.tasks = cluster, [f"shard{index}" for index in range(10)], []
        self.pools = {region: Pool(cluster.get_port(region)) for region in ["tokyo", "frankfurt"]}
        self.replies = collections.defaultdict(collections.Counter)

    def start_requests(self, region, command, rate, value_bytes=0):
        async def send_request():
            shard = random.choice(self.shards)
            words = (f"{{{shard}}}draft{random.randrange(50)}", os.urandom(value_bytes)) if command == "SET" else (f"{{{shard}}}title",)
            reply = await self.pools[region].send_command(command, *words)
            self.replies[region, command][classify_error(reply) if reply[:1] == b"-" else "success"] += 1

        self.tasks.append(asyncio.ensure_future(run_at_rate(rate, send_request)))

    async def start_regions(self):
        await run_all(self.shards, lambda shard: retry_command(self.pools["tokyo"], "SET", f"{{{shard}}}title", "title"), 10)
        self.start_requests("tokyo", "SET", 150, 8000)
        self.start_requests("tokyo", "GET", 100)
        await asyncio.sleep(12)
        self.start_requests("frankfurt", "GET", 1500)
        await asyncio.sleep(8)
        await self.measure_phase("before the fault", 5)
        assert all(set(replies) == {"success"} for replies in self.replies.values()), "requests failed before the fault"
        placement = json.loads(await asyncio.to_thread(self.cluster.run_admin, "tokyo", "shard", "show", self.shards[0], "--json"))
        assert placement["leader_region"] == "tokyo" and placement["learner_regions"] == ["frankfurt"], f"unexpected placement: {placement['reason']}"

    async def measure_phase(self, name, seconds):
        self.replies.clear()
        await asyncio.sleep(seconds)
        expiry_count = (await asyncio.to_thread(read_metrics, self.pools["tokyo"].port))["sunkv_expired_promises_total"]
        print(f"{name}, with {expiry_count:.0f} expired node leases so far:")
        for (region, command), replies in sorted(self.replies.items()):
            print(f"  {command} in {region}: {dict(replies)}")

    def count_failures(self, region, command):
        replies = self.replies[region, command]
        return replies.total() - replies["success"], replies.total()


async def measure_requests(cluster, is_control):
    load = SlowLinkLoad(cluster)
    await load.start_regions()
    load.start_requests("frankfurt", "SET", 5, 100)
    await asyncio.sleep(2)
    cluster.start_fault("partition" if is_control else "cap", "tokyo/frankfurt", 0, 0 if is_control else 5)
    await load.measure_phase("seconds 0 to 15", 15)
    await load.measure_phase("seconds 15 to 75", 60)
    return load.count_failures("frankfurt", "GET"), load.count_failures("frankfurt", "SET")


def run_case(is_control):
    with harness.start_dev_cluster("--link-mbit-s", "50", "--node-flag=--cache-mib=64") as cluster:
        reads, writes = asyncio.run(measure_requests(cluster, is_control))
    print(f"expected at most 5% of frankfurt's requests to fail from 15 s after the fault, got {reads[0]} of {reads[1]} reads and {writes[0]} of {writes[1]} writes")
    return 1 if reads[0] > 0.05 * reads[1] or writes[0] > 0.05 * writes[1] else 0


if __name__ == "__main__":
    try:
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        sys.exit(run_case("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
