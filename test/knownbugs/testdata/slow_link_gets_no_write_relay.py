"""A shard is available while two voters reach each other and the client's node reaches one of them.

Trigger: the shard is pinned to tokyo, and only the link tokyo/singapore is delayed, by 0.95 s each way. Mumbai reaches both in 60 ms.
With --unpinned, the shard has no pin, and tokyo/mumbai is delayed by 0.35 s each way too.
Cause: the router relays writes only around a leader that is silent or degraded, and one slow link makes it neither.
The control delays the link by an hour, which amounts to a cut link.
"""

import asyncio
import json
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from harness import BASE_PORT, BINARY, REGIONS, ProcessCluster, ReplyError, wait_until

IS_CONTROL = "--control" in sys.argv
PROXY_PORT = BASE_PORT + 30
BASE_DELAY_SECONDS = 0.03
RAMP_SECONDS = 4
# Maps a pair of regions to the start time and the final one-way delay of its fault.
delay_by_link = {}


def delay_link(first_region, second_region, delay_seconds):
    delay_by_link[frozenset((first_region, second_region))] = (time.monotonic(), delay_seconds)


def compute_delay(link):
    start, delay_seconds = delay_by_link.get(link, (0, 0))
    return max(BASE_DELAY_SECONDS, delay_seconds * min((time.monotonic() - start) / RAMP_SECONDS, 1))


async def copy_stream(reader, writer, link):
    queue = asyncio.Queue()

    async def deliver_chunks():
        while True:
            due, data = await queue.get()
            await asyncio.sleep(max(due - time.monotonic(), 0))
            if not data or writer.is_closing():
                writer.close()
                return
            writer.write(data)

    delivery, data = asyncio.create_task(deliver_chunks()), True
    while data:
        try:
            data = await reader.read(65536)
        except OSError:
            data = b""
        queue.put_nowait((time.monotonic() + compute_delay(link), data))
    await delivery


async def serve_tunnel(source_index, reader, writer):
    try:
        port = int((await reader.readuntil(b"\r\n\r\n")).split()[1].split(b":")[1])
        target_index = [BASE_PORT + 3 * index + 2 for index in range(len(REGIONS))].index(port)
        target_reader, target_writer = await asyncio.open_connection("127.0.0.1", port)
    except (OSError, EOFError, ValueError):
        writer.close()
        return
    link = frozenset((REGIONS[source_index], REGIONS[target_index]))
    writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
    await asyncio.gather(copy_stream(reader, target_writer, link), copy_stream(target_reader, writer, link))


async def serve_proxies():
    servers = [await asyncio.start_server(lambda reader, writer, index=index: serve_tunnel(index, reader, writer), "127.0.0.1", PROXY_PORT + index)
               for index in range(len(REGIONS))]
    await servers[0].serve_forever()


@contextmanager
def start_cluster(region_count, *node_flags):
    """Start one node per region, with all peer traffic behind proxies that apply delay_by_link."""
    threading.Thread(target=lambda: asyncio.run(serve_proxies()), daemon=True).start()
    with tempfile.TemporaryDirectory() as directory:
        cluster = ProcessCluster(Path(directory))
        try:
            for index, region in enumerate(REGIONS[:region_count]):
                name, port = f"{region}-1", BASE_PORT + 3 * index
                cluster.ports[name] = port
                with (cluster.directory / f"{name}.log").open("a") as log:
                    cluster.processes[name] = subprocess.Popen(
                        [BINARY, "node", "--name", name, "--region", region, "--data-dir", cluster.directory / name, "--cache-mib", "64",
                         "--client-address", f"127.0.0.1:{port}", "--admin-address", f"127.0.0.1:{port + 1}", "--peer-address", f"127.0.0.1:{port + 2}",
                         "--peer-proxy", f"http://127.0.0.1:{PROXY_PORT + index}", *node_flags,
                         "--join", ",".join(f"127.0.0.1:{BASE_PORT + 3 * other + 2}" for other in range(3))], stdout=log, stderr=log)
            time.sleep(3)
            cluster.run_admin("tokyo", "init", "--nodes", region_count)
            if not wait_until(lambda: all(map(cluster.is_ready, cluster.ports)), 60):
                raise TimeoutError("the nodes were not ready within 60 s")
            yield cluster
        finally:
            cluster.stop_nodes(*cluster.processes)
            for name in cluster.processes:
                for node_id in re.findall(r'msg="node started".* id=(\d+)', (cluster.directory / f"{name}.log").read_text()):
                    Path(f"/dev/shm/sunkv-{os.getuid()}/{int(node_id):016x}").unlink(missing_ok=True)


def measure_longest_gap(client, duration_seconds, *words):
    """Return the longest time without a successful reply, the success count, the error count and the last error."""
    start = last_success = time.monotonic()
    longest_gap, success_count, error_count, last_error = 0, 0, 0, None
    while time.monotonic() < start + duration_seconds:
        reply = client.send_command(*words)
        longest_gap = max(longest_gap, time.monotonic() - last_success)
        if isinstance(reply, ReplyError):
            last_error, error_count = reply, error_count + 1
        else:
            last_success, success_count = time.monotonic(), success_count + 1
        time.sleep(0.05)
    return round(longest_gap, 1), success_count, error_count, last_error


def probe_regions(cluster, regions, duration_seconds):
    """Print and return the result of measure_longest_gap for SET and GET in each region."""
    with ThreadPoolExecutor(2 * len(regions)) as pool:
        futures = {(region, words[0]): pool.submit(measure_longest_gap, cluster.create_client(region), duration_seconds, *words)
                   for region in regions for words in (["SET", "{acme}other", 1], ["GET", "{acme}title"])}
    results = {key: future.result() for key, future in futures.items()}
    for key, result in results.items():
        print(key, "(longest gap in s, successes, errors, last error):", result)
    return results


def get_leader_region(cluster, region):
    return re.findall(r'"leader_region": "(\w*)"', cluster.run_admin(region, "shard", "show", "acme", "--json", check=False))


def create_shard(cluster):
    if cluster.create_client("tokyo").retry_command("SET", "{acme}title", "hello") != "OK":
        raise RuntimeError("the first SET failed")
    cluster.pin_shard("acme", "tokyo", "singapore", "mumbai")


def run_case():
    with start_cluster(3) as cluster:
        create_shard(cluster)
        if "--unpinned" in sys.argv:
            cluster.run_admin("tokyo", "shard", "unpin", "acme")
            delay_link("tokyo", "mumbai", 0.35)
        delay_link("tokyo", "singapore", 3600 if IS_CONTROL else 0.95)
        time.sleep(RAMP_SECONDS + 2)
        print("expected: no gap above 10 s; got:")
        results = probe_regions(cluster, REGIONS[:3], 25)
        return 1 if max(result[0] for result in results.values()) > 10 else 0


if __name__ == "__main__":
    try:
        sys.exit(run_case())
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
