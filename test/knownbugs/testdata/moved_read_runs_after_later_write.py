"""A read of an ioredis Cluster returns a value that a later command of the same client wrote.

Trigger: a client with slotsRefreshInterval sends GET and SET of one key in turn, without waiting for replies, while nodes join its region.
The network delays its requests to tokyo-1 by 200 ms.
Cause: the periodic refresh changes the slot map while a GET to tokyo-1 is unanswered. The later SET goes to the new node, and runs first.
No node can order the commands of two connections (internal/redis/server/redirect.go).
The control has the same network delay, and adds no node.
"""

import json
import queue
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from contextlib import contextmanager, suppress
from pathlib import Path

import harness

NODE_PROGRAM = r'''
const Redis = require("ioredis");
const { setTimeout: sleep } = require("node:timers/promises");
const violations = [];
async function runClient(index) {
  const client = new Redis.Cluster([`redis://${process.argv[1]}`], {
    retryDelayOnFailover: 0, slotsRefreshInterval: 1000, clusterNodeRetryStrategy: () => 100,
    redisOptions: { autoResendUnfulfilledCommands: false, maxRetriesPerRequest: 0, socketTimeout: 5000 },
  });
  await client.on("error", () => {}).ping();
  for (let number = 1; ; number++) {
    const key = `{w${number % 20}}key${index}`;
    client.get(key).then((value) => Number(value) >= number && violations.push(`GET ${key}, sent before SET ${number}, returned ${value}`), () => {});
    await sleep(1);
    client.set(key, number).catch(() => {});
  }
}
for (let index = 0; index < 3; index++) runClient(index);
process.stdin.on("data", () => console.log(JSON.stringify(violations)));
console.log("ready");
'''


PROXY_HOST = "127.0.0.2"


class DelayProxy:
    """A TCP proxy from PROXY_HOST to the same port of 127.0.0.1. It delays only requests, by delay_seconds, and keeps the byte order."""

    def __init__(self, port: int) -> None:
        self.port, self.delay_seconds = port, 0.0
        start_thread(self.accept_connections, socket.create_server((PROXY_HOST, port)))

    def accept_connections(self, listener: socket.socket) -> None:
        while True:
            client = listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.1", self.port))
            except OSError:
                client.close()
                continue
            for source, destination in ((client, server), (server, client)):
                destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                chunks = queue.SimpleQueue()
                start_thread(self.receive_chunks, source, chunks, source is client)
                start_thread(self.send_chunks, destination, chunks)

    def receive_chunks(self, source: socket.socket, chunks: queue.SimpleQueue, is_delayed: bool) -> None:
        with suppress(OSError):
            while data := source.recv(65536):
                chunks.put((time.monotonic() + (self.delay_seconds if is_delayed else 0), data))
        chunks.put(None)

    def send_chunks(self, destination: socket.socket, chunks: queue.SimpleQueue) -> None:
        with suppress(OSError):
            for send_time, data in iter(chunks.get, None):
                time.sleep(max(0, send_time - time.monotonic()))
                destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)


def start_thread(function, *arguments) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


def start_proxied_node(cluster: harness.ProcessCluster, name: str, port: int) -> DelayProxy:
    """Start a node that advertises PROXY_HOST, and return the proxy of its client port."""
    proxy, _, _ = [DelayProxy(port + offset) for offset in range(3)]
    cluster.ports[name] = port
    with (cluster.directory / f"{name}.log").open("a") as log:
        cluster.processes[name] = subprocess.Popen(
            [harness.BINARY, "node", "--name", name, "--region", name.split("-")[0], "--data-dir", cluster.directory / name,
             "--client-address", f"127.0.0.1:{port}", "--admin-address", f"127.0.0.1:{port + 1}", "--peer-address", f"127.0.0.1:{port + 2}",
             "--advertise-host", PROXY_HOST,
             "--join", ",".join(f"127.0.0.1:{harness.BASE_PORT + 3 * index + 2}" for index in range(3))], stdout=log, stderr=log)
    return proxy


@contextmanager
def start_cluster(tokyo_node_count: int, proxied_name: str):
    """Run tokyo_node_count nodes in tokyo, and one each in singapore and mumbai. Yield the cluster and the proxy of proxied_name."""
    names = ["tokyo-1", "singapore-1", "mumbai-1"] + [f"tokyo-{number}" for number in range(2, tokyo_node_count + 1)]
    with tempfile.TemporaryDirectory() as directory:
        cluster = harness.ProcessCluster(Path(directory))
        try:
            for index, name in enumerate(names):
                if name == proxied_name:
                    proxy = start_proxied_node(cluster, name, harness.BASE_PORT + 3 * index)
                else:
                    cluster.start_node(name, harness.BASE_PORT + 3 * index)
            time.sleep(3)
            cluster.run_admin("tokyo", "init", "--nodes", len(names))
            if not harness.wait_until(lambda: all(map(cluster.is_ready, names)), 60):
                raise TimeoutError("the nodes were not ready within 60 s")
            yield cluster, proxy
        finally:
            cluster.stop_nodes(*cluster.processes)


def run_case(is_control: bool) -> tuple[bool, str]:
    with start_cluster(1, "tokyo-1") as (cluster, proxy):
        proxy.delay_seconds = 0.2
        for index in range(20):
            assert cluster.create_client("tokyo").retry_command("SET", f"{{w{index}}}key", 0) == "OK"
        program = subprocess.Popen(["node", "-e", NODE_PROGRAM, f"127.0.0.1:{cluster.get_port('tokyo')}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            assert program.stdout.readline() == "ready\n"
            for name in ("tokyo-2", "tokyo-3"):
                time.sleep(4)
                if not is_control:
                    cluster.start_node(name, harness.BASE_PORT + 3 * len(cluster.ports))
                    assert harness.wait_until(lambda: cluster.is_ready(name), 60)
            time.sleep(6)
            print(file=program.stdin, flush=True)
            violations = json.loads(program.stdout.readline())
        finally:
            program.kill()
    return not violations, f"expected each GET to precede the later SET; got {len(violations)} violations: {violations[:2]}"


if __name__ == "__main__":
    try:
        is_kept, summary = run_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
