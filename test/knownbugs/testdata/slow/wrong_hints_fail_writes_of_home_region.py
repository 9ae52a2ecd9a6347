"""A prediction changes only speed, and staging never starves live replication.

Trigger: `sunkv hint import` announces users in frankfurt for 4,000 tiny shards of tokyo, on links of 2 Mbit/s. No user comes,
and there is no fault.
Cause: cache invitations, subscriptions and the additions of learners have no link budget. They delay acknowledgements and
revocations, which the writes wait for. The control imports the same hints for next week.
"""

import asyncio
import collections
import datetime
import itertools
import os
import random
import re
import resource
import sys
import time
import traceback
import urllib.request

import harness

SHARDS = [f"shard{index}" for index in range(int(os.environ.get("SHARD_COUNT", 4000)))]
LINK_MBIT_S, LEAD_SECONDS = float(os.environ.get("LINK_MBIT_S", 2)), int(os.environ.get("LEAD_SECONDS", 60))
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


def sum_metric(metrics, *parts):
    return sum(value for name, value in metrics.items() if all(part in name for part in parts))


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


def cap_links(cluster, mbit_s):
    """Cap every link, and state that capacity in link_mbit_s. The data is loaded first, on faster links."""
    for first, second in itertools.combinations(harness.REGIONS, 2):
        cluster.start_fault("cap", f"{first}/{second}", 0, mbit_s)
    cluster.run_admin("tokyo", "settings", "--link-mbit-s", mbit_s)


async def measure_home_writes(cluster, shards, link_mbit_s, start_wave):
    """Load tokyo with small requests, await start_wave, and return the failed and the total writes from 10 to 60 s after that."""
    home, replies = Pool(cluster.get_port("tokyo")), collections.Counter()
    await run_all(shards, lambda shard: retry_command(home, "MSET", *[word for key in range(10) for word in (f"{{{shard}}}{key}", os.urandom(100))]), 300)
    await asyncio.sleep(3)
    await asyncio.to_thread(cap_links, cluster, link_mbit_s)

    async def send_write():
        replies[classify_error(await home.send_command("SET", f"{{{random.choice(shards)}}}draft", os.urandom(100)))] += 1

    async def measure_phase(name, seconds):
        before = await asyncio.to_thread(read_metrics, home.port)
        replies.clear()
        await asyncio.sleep(seconds)
        after = await asyncio.to_thread(read_metrics, home.port)

        def sum_increase(*parts):
            return sum_metric(after, *parts) - sum_metric(before, *parts)

        rates = {name: round(sum_increase("peer_sent_bytes", 'peer_region="frankfurt"', f'class="{name}"') * 8e-6 / seconds, 2) for name in ["replication", "read", "bulk"]}
        print(f"{name}: {dict(replies)}, {sum_increase('expired_promises'):.0f} node leases expired, Mbit/s to frankfurt {rates},",
              f"event loop {sum_increase('event_loop_busy') / seconds:.0%} busy", flush=True)
        return replies.total() - replies["+OK"], replies.total()

    tasks = [asyncio.ensure_future(run_at_rate(len(shards) / 40, send_write)),
             asyncio.ensure_future(run_at_rate(len(shards) / 10, lambda: home.send_command("GET", f"{{{random.choice(shards)}}}0")))]
    assert (await measure_phase("before the wave", 12))[0] == 0, "writes failed before the wave"
    tasks.append(await start_wave())
    await measure_phase("seconds 0 to 10", 10)
    results = [await measure_phase(f"seconds {start} to {start + 25}", 25) for start in (10, 35)]
    return map(sum, zip(*results))


def run_case(is_control):
    with harness.start_dev_cluster("--node-flag=--cache-mib=64") as cluster:
        async def import_hints():
            start = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=7 if is_control else 0, seconds=LEAD_SECONDS)
            times = ",".join(instant.strftime("%Y-%m-%dT%H:%M:%SZ") for instant in [start, start + datetime.timedelta(hours=2)])
            path = cluster.directory / "hints.csv"
            path.write_text("shard,region,start,end,reads_per_hour\n" + "".join(f"{shard},frankfurt,{times},100000\n" for shard in SHARDS))
            await asyncio.to_thread(cluster.run_admin, "tokyo", "hint", "import", path)

        failed_count, write_count = asyncio.run(measure_home_writes(cluster, SHARDS, LINK_MBIT_S, import_hints))
    print(f"expected at most 1% of tokyo's writes to fail from 10 s after the import, got {failed_count} of {write_count}")
    return 1 if failed_count > 0.01 * write_count else 0


if __name__ == "__main__":
    try:
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        sys.exit(run_case("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
