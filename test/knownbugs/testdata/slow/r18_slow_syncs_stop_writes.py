"""Two voters that reach each other accept writes within 5 s of the leader's failure.

Trigger: every fsync and fdatasync of both followers takes 0.35 s, through strace. Writes still succeed. The leader is then killed.
Cause: the rollback detector's syncs share one queue with the log's, so each log batch takes two syncs. A write needs three
batches in sequence, which exceeds the command deadline. The control delays the syncs by 0.05 s.
"""

import collections
import os
import resource
import subprocess
import sys
import threading
import time
import traceback

import harness

SYNC_SECONDS = float(os.environ.get("SYNC_SECONDS", 0.35))
FOLLOWERS = ["singapore-1", "mumbai-1"]





def run_case(is_control):
    with harness.start_dev_cluster("--node-flag=--cache-mib=64") as cluster:
        assert cluster.create_client("tokyo").retry_command("SET", "{acme}counter", 0) == "OK"
        cluster.pin_shard("acme", "tokyo", "singapore", "mumbai")
        injection = f"inject=fsync,fdatasync:delay_exit={int((0.05 if is_control else SYNC_SECONDS) * 1e6)}"
        tracers = [subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=fsync,fdatasync", "-e", injection, "-p", str(cluster.get_pid(name))])
                   for name in FOLLOWERS]
        records, kill_time = [], time.monotonic() + 8

        def send_requests(name, command):
            client = cluster.create_client(name)
            while time.monotonic() < kill_time + 60:
                reply = client.send_command(command, "{acme}counter")
                records.append((time.monotonic() - kill_time, command, reply))
                time.sleep(0.2)

        try:
            threads = [threading.Thread(target=send_requests, args=(name, command)) for name in FOLLOWERS for command in ["INCR", "GET"]]
            for thread in threads:
                thread.start()
            time.sleep(kill_time - time.monotonic())
            assert all(tracer.poll() is None for tracer in tracers), "strace could not attach"
            cluster.start_fault("kill", "tokyo")
            for thread in threads:
                thread.join()
        finally:
            for tracer in tracers:
                tracer.terminate()
                tracer.wait()
        final_value = cluster.create_client("singapore").retry_command("GET", "{acme}counter")
    for command in ["GET", "INCR"]:
        for first, last in [(-8, 0), (2, 20), (20, 40), (40, 62)]:
            replies = [reply for offset, name, reply in records if name == command and first <= offset < last]
            print(f"{command} from {first} to {last} s:", dict(collections.Counter(reply.split()[0] if isinstance(reply, harness.ReplyError) else "success" for reply in replies)))
    successes = [offset for offset, command, reply in records if command == "INCR" and isinstance(reply, int)]
    assert sum(offset < 0 for offset in successes) >= 4, "writes did not succeed before the kill"
    print(f"{len(successes)} writes were acknowledged, and {final_value} applied")
    resume_time = min((offset for offset in successes if offset > 1), default=None)
    print("expected a successful write within 5 s of the kill, got", "none in 60 s" if resume_time is None else f"the first after {resume_time:.1f} s")
    return 0 if resume_time is not None and resume_time <= 5 else 1


if __name__ == "__main__":
    try:
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        sys.exit(run_case("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
