"""Requests succeed again within 5 s of the failure of one node. Takes up to 4 minutes.

Trigger: one of frankfurt's two nodes is killed. Each node has 2,000 leaders and 1 Mbit/s of each link. Values have 100 bytes,
so the forwarded reads need a tenth of a link.
Cause: the messages that add learners on the substitute are not paced. They fill the link, revocations arrive late,
and the node leases between the healthy nodes expire again and again. The control kills no node.
"""

import asyncio
import binascii
import bisect
import collections
import itertools
import os
import random
import resource
import sys
import time
import traceback
import urllib.request

import harness

VISITS = [("frankfurt", "mumbai"), ("mumbai", "frankfurt"), ("virginia", "frankfurt")]
LINK_MBIT_S = float(os.environ.get("LINK_MBIT_S", 2))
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


class Region:
    """Sends each request to the node that CLUSTER SLOTS names for its shard."""

    def __init__(self, cluster, name):
        self.name, self.pools = name, {port: Pool(port) for node, port in cluster.ports.items() if node.startswith(name)}
        self.slot_ports = [min(self.pools)] * 16384

    def refresh_slots(self, excluded_ports=()):
        for port in sorted(self.pools):
            if port not in excluded_ports and isinstance(ranges := harness.Client(port).send_command("CLUSTER", "SLOTS"), list):
                for first, last, owner, *_ in ranges:
                    if owner[1] in self.pools:
                        self.slot_ports[first:last + 1] = [owner[1]] * (last + 1 - first)
                return

    def get_pool(self, shard):
        return self.pools[self.slot_ports[binascii.crc_hqx(shard.encode(), 0) % 16384]]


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


def cap_links(cluster, mbit_s):
    """Cap every link, and state that capacity in link_mbit_s. The data is loaded first, on faster links."""
    for first, second in itertools.combinations(harness.REGIONS, 2):
        cluster.start_fault("cap", f"{first}/{second}", 0, mbit_s)
    cluster.run_admin("tokyo", "settings", "--link-mbit-s", mbit_s)


class PeakLoad:
    """Each home region reads and writes its shards, and a second region reads the busiest fifth of them."""

    def __init__(self, cluster, visits, shard_count, read_rate, write_rate, value_bytes):
        self.cluster, self.visits, self.read_rate, self.write_rate, self.value_bytes = cluster, visits, read_rate, write_rate, value_bytes
        self.regions = {name: Region(cluster, name) for name in harness.REGIONS}
        self.shards = {home: [f"{home[:3]}{index}" for index in range(shard_count)] for home, _ in visits}
        self.weights = list(itertools.accumulate((index + 10) ** -0.7 for index in range(shard_count)))
        # records has the start time, the client's region, the kind and the success of each finished request.
        self.down_ports, self.records, self.tasks = set(), [], []

    async def create_shards(self):
        async def create_shard(item):
            index, home = item
            shard = self.shards[home][index]
            await retry_command(self.regions[home].get_pool(shard), "MSET", *[word for key in range(4) for word in (f"{{{shard}}}{key}", os.urandom(self.value_bytes))])

        for region in self.regions.values():
            region.refresh_slots()
        await run_all(itertools.product(range(len(self.weights)), self.shards), create_shard, 400)

    async def send_request(self, region, home, shard_count, is_write):
        shard = self.shards[home][bisect.bisect(self.weights, random.random() * self.weights[shard_count - 1])]
        pools = [self.regions[region].get_pool(shard), *self.regions[region].pools.values()]
        if pool := next((pool for pool in pools if pool.port not in self.down_ports), None):
            start = time.monotonic()
            words = ("SET", f"{{{shard}}}draft{random.randrange(4)}", os.urandom(100)) if is_write else ("GET", f"{{{shard}}}{random.randrange(4)}")
            reply = await pool.send_command(*words)
            if reply != b"-IO":
                self.records.append((start, region, is_write, reply[:1] != b"-"))

    def start_requests(self):
        shard_count = len(self.weights)
        for home, visitor in self.visits:
            for rate, arguments in [(self.read_rate, (home, home, shard_count, False)), (self.write_rate, (home, home, shard_count, True)),
                                    (self.read_rate / 2, (visitor, home, shard_count // 5, False))]:
                self.tasks.append(asyncio.ensure_future(run_at_rate(rate, lambda arguments=arguments: self.send_request(*arguments))))

    def count_failures(self, start_time, end_time):
        """Return the failed and the total requests that started in that interval."""
        outcomes = [is_success for start, _, _, is_success in self.records if start_time <= start < end_time]
        return outcomes.count(False), len(outcomes)

    async def print_intervals(self, origin, interval_count, seconds=5):
        """Print the requests that end in each interval, and the load of the busiest link and event loop."""
        def read_all_metrics():
            return time.monotonic(), {name: read_metrics(port) for name, port in self.cluster.ports.items() if port not in self.down_ports}

        last_time, last = await asyncio.to_thread(read_all_metrics)
        for _ in range(interval_count):
            first_index = len(self.records)
            await asyncio.sleep(seconds)
            now, current = await asyncio.to_thread(read_all_metrics)

            def sum_rate(prefix, *parts):
                return sum(sum_metric(current[name], *parts) - sum_metric(last[name], *parts) for name in current if name.startswith(prefix) and last.get(name)) / (now - last_time)

            totals = collections.Counter((region, "writes" if is_write else "reads") for _, region, is_write, _ in self.records[first_index:])
            failures = collections.Counter((region, "writes" if is_write else "reads") for _, region, is_write, is_success in self.records[first_index:] if not is_success)
            link_rate = max(sum_rate(first, "peer_sent_bytes", f'peer_region="{second}"') for first, second in itertools.permutations(harness.REGIONS, 2))
            print(f"{now - origin:4.0f} s: {sum_rate('', 'expired_promises') * (now - last_time):.0f} node leases expired, busiest link {link_rate * 8e-6:.1f} Mbit/s,",
                  f"busiest event loop {max(sum_rate(name, 'event_loop_busy') for name in current):.0%}, failed:",
                  ", ".join(f"{count} of {totals[kind]} {kind[1]} in {kind[0]}" for kind, count in sorted(failures.items())) or "none", flush=True)
            last_time, last = now, current


async def measure_failure(cluster, is_control):
    load = PeakLoad(cluster, VISITS, shard_count=4000, read_rate=600, write_rate=120, value_bytes=100)
    await load.create_shards()
    load.start_requests()
    await asyncio.sleep(20)
    await asyncio.to_thread(cap_links, cluster, LINK_MBIT_S)
    await load.print_intervals(time.monotonic() + 10, 2)
    kill_time = time.monotonic()
    assert load.count_failures(kill_time - 7, kill_time)[0] == 0, "requests failed before the fault"
    if not is_control:
        load.down_ports.add(cluster.get_port("frankfurt-1"))
        cluster.start_fault("kill", "frankfurt-1")
    await load.print_intervals(kill_time, 8)
    last_failure = max((start - kill_time for start, _, _, is_success in load.records if not is_success and start > kill_time), default=0)
    return *load.count_failures(kill_time + 5, time.monotonic()), last_failure


def run_case(is_control):
    with harness.start_dev_cluster("--nodes-per-region", "2", "--link-mbit-s", "200", "--node-flag=--cache-mib=64") as cluster:
        failed_count, request_count, last_failure = asyncio.run(measure_failure(cluster, is_control))
    print(f"expected no failure of a request that starts over 5 s after the kill, got {failed_count} of {request_count}; the last started after {last_failure:.1f} s")
    return 1 if failed_count else 0


if __name__ == "__main__":
    try:
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        sys.exit(run_case("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
