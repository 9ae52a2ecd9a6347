"""With the guide's configuration, redis-py resends no write, and a pipeline's `watch` is safe.

Trigger: threads increment their own counters with `client.transaction()` through the regional address, and that region's two nodes crash, one at a time.
Cause: redis-py reports a connection that closes during EXEC as WatchError, which means that nothing ran, and `transaction()` repeats the block.
The control omits the crashes. `--valkey` closes the connections of a proxy that delays Valkey's replies.
"""

import json
import socket
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Callable
from contextlib import suppress

import harness

PYTHON_PROGRAM = r"""
import json, random, sys, time
from concurrent.futures import ThreadPoolExecutor
import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

THREAD_COUNT = 48
client = redis.Redis("127.0.0.1", int(sys.argv[1]), socket_timeout=3, retry=Retry(NoBackoff(), 0))

def increment_counter(index):
    # Returns the value before and after each call that has succeeded. No other thread writes this key.
    key, changes = f"{{acme}}balance:{index}", []
    def add_one(pipeline):
        value = int(pipeline.get(key))
        pipeline.multi()
        pipeline.set(key, value + 1)
        read_values.append(value)

    client.set(key, 0)
    time.sleep(random.random())
    while time.monotonic() < end_time:
        read_values = []
        try:
            client.transaction(add_one, key)
            changes.append((read_values[0], read_values[-1] + 1))
        except redis.RedisError:
            time.sleep(5)  # The failed call ends before the next one reads.
        time.sleep(random.random() / 10)
    return changes

end_time = time.monotonic() + 42
print("running", flush=True)
with ThreadPoolExecutor(THREAD_COUNT) as executor:
    print(json.dumps(list(executor.map(increment_counter, range(THREAD_COUNT)))))
"""


def run_threads(port: int, start_fault: Callable[[int], None]) -> int:
    with subprocess.Popen(["python3", "-c", PYTHON_PROGRAM, str(port)], stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline() == "running\n"
            for index in range(4):
                time.sleep(9)
                start_fault(index)
            changes = [change for thread_changes in json.loads(process.communicate(timeout=60)[0]) for change in thread_changes]
        finally:
            process.kill()
    excess = [(before, after) for before, after in changes if after != before + 1]
    print(f"expected each of {len(changes)} successful calls to add 1; got {len(excess)} that added more, as (before, after): {excess[:6]}")
    return 1 if excess else 0


def start_proxy(port: int, target_port: int) -> list[socket.socket]:
    """Delay each reply by 0.2 s. Return the list to which the clients' sockets are added."""
    listener, clients = socket.create_server(("127.0.0.1", port)), []

    def copy_data(source: socket.socket, target: socket.socket, delay: float) -> None:
        with suppress(OSError):
            while data := source.recv(65536):
                time.sleep(delay)
                target.sendall(data)

    def accept_clients() -> None:
        while True:
            clients.append(listener.accept()[0])
            upstream = socket.create_connection(("127.0.0.1", target_port))
            for arguments in ((clients[-1], upstream, 0), (upstream, clients[-1], 0.2)):
                threading.Thread(target=copy_data, args=arguments, daemon=True).start()

    threading.Thread(target=accept_clients, daemon=True).start()
    return clients


def run_case(is_control: bool) -> int:
    if "--valkey" in sys.argv:
        with harness.start_valkey(harness.BASE_PORT):
            clients = start_proxy(harness.BASE_PORT + 1, harness.BASE_PORT)

            def close_clients(_: int) -> None:
                for client in clients.copy():
                    with suppress(OSError):
                        client.shutdown(socket.SHUT_RDWR)

            return run_threads(harness.BASE_PORT + 1, close_clients)
    with harness.start_dev_cluster("--nodes-per-region", "2", "--node-flag=--cache-mib=64") as cluster:
        cluster.run_admin("tokyo", "shard", "create", "acme")
        cluster.pin_shard("acme", "tokyo")
        regional_port = int(cluster.read_manifest()["regional_addresses"]["frankfurt"].split(":")[1])
        return run_threads(regional_port, lambda index: None if is_control else cluster.start_fault("kill", f"frankfurt-{index % 2 + 1}", 1))


if __name__ == "__main__":
    try:
        sys.exit(run_case("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
