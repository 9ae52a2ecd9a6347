"""While tokyo/frankfurt is cut, messages from frankfurt to oregon are lost, although their link works.

Trigger: one cut link, with 6 nodes in tokyo and 3 in each other region. With --two-links: equal regions, and two cut links.
Cause: two reports make a frankfurt node Suspect in oregon, and listForwarders (internal/pubsub/routing.go) returns nothing
because oregon's own path is not broken. The registrar then omits that directory.
The control cuts no link.
"""

import asyncio
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from contextlib import contextmanager
from pathlib import Path

from harness import BASE_PORT, BINARY, ProcessCluster, start_dev_cluster, wait_until

REGIONS = ["tokyo", "frankfurt", "oregon"]
NAMES = [f"{region}-{number}" for number in (1, 2, 3) for region in REGIONS] + ["tokyo-4", "tokyo-5", "tokyo-6"]
REGION_BY_PEER_PORT = {BASE_PORT + 3 * index + 2: name.split("-")[0] for index, name in enumerate(NAMES)}
PROXY_PORT = BASE_PORT + 45
CHANNEL_COUNT = 30
cut_links = set()


async def copy_stream(reader, writer, link):
    try:
        while (data := await reader.read(65536)) and link not in cut_links:
            writer.write(data)
    except OSError:
        pass
    writer.close()


async def serve_tunnel(source_region, reader, writer):
    try:
        port = int((await reader.readuntil(b"\r\n\r\n")).split()[1].split(b":")[1])
        link = frozenset((source_region, REGION_BY_PEER_PORT[port]))
        if link in cut_links:
            raise ConnectionRefusedError(f"link {sorted(link)} is cut")
        target_reader, target_writer = await asyncio.open_connection("127.0.0.1", port)
    except (OSError, EOFError, KeyError):
        writer.close()
        return
    writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
    await asyncio.gather(copy_stream(reader, target_writer, link), copy_stream(target_reader, writer, link))


async def serve_proxies():
    servers = [await asyncio.start_server(lambda reader, writer, region=region: serve_tunnel(region, reader, writer), "127.0.0.1", PROXY_PORT + index)
               for index, region in enumerate(REGIONS)]
    await servers[0].serve_forever()


@contextmanager
def start_unequal_cluster():
    threading.Thread(target=lambda: asyncio.run(serve_proxies()), daemon=True).start()
    with tempfile.TemporaryDirectory() as directory:
        cluster = ProcessCluster(Path(directory))
        try:
            for index, name in enumerate(NAMES):
                region = name.split("-")[0]
                port = cluster.ports[name] = BASE_PORT + 3 * index
                with (cluster.directory / f"{name}.log").open("a") as log:
                    cluster.processes[name] = subprocess.Popen(
                        [BINARY, "node", "--name", name, "--region", region, "--data-dir", cluster.directory / name, "--cache-mib", "64",
                         "--client-address", f"127.0.0.1:{port}", "--admin-address", f"127.0.0.1:{port + 1}", "--peer-address", f"127.0.0.1:{port + 2}",
                         "--peer-proxy", f"http://127.0.0.1:{PROXY_PORT + REGIONS.index(region)}",
                         "--join", ",".join(f"127.0.0.1:{BASE_PORT + 3 * other + 2}" for other in range(3))], stdout=log, stderr=log)
            time.sleep(3)
            cluster.run_admin("tokyo", "init", "--nodes", len(NAMES))
            if not wait_until(lambda: all(map(cluster.is_ready, NAMES)), 60):
                raise TimeoutError("the nodes were not ready within 60 s")
            yield cluster
        finally:
            cluster.stop_nodes(*cluster.processes)
            for name in cluster.processes:
                for node_id in re.findall(r'msg="node started".* id=(\d+)', (cluster.directory / f"{name}.log").read_text()):
                    Path(f"/dev/shm/sunkv-{os.getuid()}/{int(node_id):016x}").unlink(missing_ok=True)


def count_lost_messages(cluster, subscriber_name):
    channels = [f"{{shard{index}}}{subscriber_name}" for index in range(CHANNEL_COUNT)]
    subscriber = cluster.create_client(subscriber_name)
    assert all(reply[0] == "subscribe" for reply in subscriber.send_pipeline([("SUBSCRIBE", channel) for channel in channels]))
    time.sleep(2)
    replies = cluster.create_client("frankfurt").send_pipeline([("PUBLISH", channel, "text") for channel in channels])
    accepted_count, received_count = sum(isinstance(reply, int) for reply in replies), 0
    subscriber.socket.settimeout(3)
    try:
        while received_count < accepted_count:
            subscriber.read_reply()
            received_count += 1
    except TimeoutError:
        pass
    print(f"{subscriber_name}: accepted_count={accepted_count}, received_count={received_count}, replies of 0: {replies.count(0)}")
    return accepted_count - received_count


def run_case(is_control, uses_two_links):
    with start_dev_cluster("--nodes-per-region", "3") if uses_two_links else start_unequal_cluster() as cluster:
        time.sleep(35)  # Heartbeats between nodes that only met during init end after 30 s.
        if uses_two_links and not is_control:
            cluster.start_fault("partition", "tokyo/frankfurt")
            cluster.start_fault("partition", "singapore/frankfurt")
        elif not is_control:
            cut_links.add(frozenset(("tokyo", "frankfurt")))
        time.sleep(10)
        return sum(count_lost_messages(cluster, f"oregon-{number}") for number in (1, 2, 3))


if __name__ == "__main__":
    try:
        lost_count = run_case("--control" in sys.argv, "--two-links" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(f"expected all accepted messages from frankfurt in oregon; lost_count={lost_count}")
    sys.exit(1 if lost_count else 0)
