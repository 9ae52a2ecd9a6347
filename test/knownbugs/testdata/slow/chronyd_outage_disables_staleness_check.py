"""A node falls back while chronyd has missed eight updates.

Trigger: a real chronyd (with -x) polls a loopback time server every second. The server is down for 12 s, answers for one update, and fails again.
Cause: the node takes chronyd's last update interval for the expected one. After an outage, that is the outage's length.
The control leaves out the first outage.
"""

import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import harness

IS_CONTROL = "--control" in sys.argv
NTP_PORT, COMMAND_PORT = harness.BASE_PORT + 90, harness.BASE_PORT + 91
OBSERVATION_SECONDS = 60


def start_chronyd(directory, name, *directives):
    path = directory / f"{name}.conf"
    path.write_text("\n".join([*directives, f"pidfile {directory}/{name}.pid", "bindcmdaddress /", "bindcmdaddress 127.0.0.1", "bindaddress 127.0.0.1", ""]))
    return subprocess.Popen(["chronyd", "-x", "-d", "-4", "-u", "root", "-f", path], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def stop_process(process):
    process.terminate()
    process.wait()


def run_case(directory, processes):
    def start_server():
        processes.append(start_chronyd(directory, "server", f"port {NTP_PORT}", "cmdport 0", "allow 127.0.0.1", "local stratum 1"))
        return processes[-1]

    def read_warning():
        return next((line.strip() for line in cluster.run_admin("tokyo", "status").splitlines() if "clock_unbounded" in line), "")

    server, cluster = start_server(), harness.ProcessCluster(directory)
    processes.append(start_chronyd(directory, "client", "port 0", f"cmdport {COMMAND_PORT}", f"server 127.0.0.1 port {NTP_PORT} minpoll 0 maxpoll 0 iburst"))
    for index, region in enumerate(harness.REGIONS[:3]):
        port = cluster.ports[f"{region}-1"] = harness.BASE_PORT + 3 * index
        processes.append(subprocess.Popen(
            [harness.BINARY, "node", "--name", f"{region}-1", "--region", region, "--data-dir", directory / region, "--cache-mib", "64",
             "--chrony-address", f"127.0.0.1:{COMMAND_PORT}", "--client-address", f"127.0.0.1:{port}", "--admin-address", f"127.0.0.1:{port + 1}",
             "--peer-address", f"127.0.0.1:{port + 2}", "--join", f"127.0.0.1:{harness.BASE_PORT + 2}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    time.sleep(2)
    cluster.run_admin("tokyo", "init", "--nodes", 3)
    cluster.run_admin("tokyo", "settings", "--bounded-clocks")
    time.sleep(8)
    assert harness.wait_until(lambda: not read_warning(), 20), "the nodes have no clock bound"
    if not IS_CONTROL:
        stop_process(server)
        assert harness.wait_until(read_warning, 40), "the nodes did not fall back in the first outage"
        time.sleep(4)
        server = start_server()
        assert harness.wait_until(lambda: "stale" not in read_warning(), 30), "chronyd made no update after the first outage"
    stop_process(server)
    start_time = time.monotonic()
    time.sleep(2)
    harness.wait_until(read_warning, OBSERVATION_SECONDS)
    seconds = time.monotonic() - start_time
    print(f"expected clock_unbounded about 8 s after the last update, got {read_warning() or 'none'!r} after {seconds:.0f} s")
    return 1 if seconds > 40 else 0


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        started_processes = []
        try:
            exit_status = run_case(Path(temporary_directory), started_processes)
        except Exception:
            traceback.print_exc()
            exit_status = 2
        finally:
            for started in started_processes:
                started.kill()
                started.wait()
    sys.exit(exit_status)
