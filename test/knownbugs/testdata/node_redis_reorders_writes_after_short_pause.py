"""Of two acknowledged SETs of one node-redis cluster client, the earlier one remains if the network delays it past a change of the slot map.

Trigger: the network delays SET first to tokyo-2 by 6 s, and tokyo-2 is paused for 3 s meanwhile. SET second follows 2 to 4 s after SET first.
Cause: tokyo-1 announces itself as the substitute, so SET second goes there. SET first arrives after tokyo-2 has resumed,
so checkPause (internal/redis/server/pause.go) does not refuse it.
The control has the same network delay, and pauses no node.
"""

import json
import queue
import signal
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
const { createCluster } = require("redis");
const { once } = require("node:events");
const { setTimeout: sleep } = require("node:timers/promises");
(async () => {
  const client = await createCluster({ rootNodes: [{ url: `redis://${process.argv[1]}` }] }).on("error", () => {}).connect();
  const keys = Array.from({ length: 200 }, (_, index) => `{w${index % 20}}key${index}`);
  await Promise.all(keys.map((key) => client.set(key, "initial")));
  console.log("ready");
  await once(process.stdin, "data");
  console.log(JSON.stringify(await Promise.all(keys.map(async (key, index) => {
    const outcomes = await Promise.allSettled([client.set(key, "first"), sleep(2000 + 10 * index).then(() => client.set(key, "second"))]);
    return outcomes.every((outcome) => outcome.value === "OK") ? key : null;
  }))));
})();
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
    with start_cluster(2, "tokyo-2") as (cluster, proxy):
        reader = cluster.create_client("singapore")
        for index in range(20):
            assert reader.retry_command("SET", f"{{w{index}}}key", 0) == "OK"
        program = subprocess.Popen(["node", "-e", NODE_PROGRAM, f"127.0.0.1:{cluster.get_port('tokyo')}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            assert program.stdout.readline() == "ready\n"
            proxy.delay_seconds = 6
            print(file=program.stdin, flush=True)
            time.sleep(0.5)
            proxy.delay_seconds = 0
            if not is_control:
                cluster.processes["tokyo-2"].send_signal(signal.SIGSTOP)
            time.sleep(3)
            cluster.processes["tokyo-2"].send_signal(signal.SIGCONT)
            keys = list(filter(None, json.loads(program.stdout.readline())))
        finally:
            program.kill()
        assert keys, "no pair of SET commands was acknowledged"
        reordered_count = sum(reader.retry_command("GET", key) == "first" for key in keys)
    return reordered_count == 0, f"expected the value second in the {len(keys)} keys whose SETs both got OK; {reordered_count} have the value first"


if __name__ == "__main__":
    try:
        is_kept, summary = run_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
