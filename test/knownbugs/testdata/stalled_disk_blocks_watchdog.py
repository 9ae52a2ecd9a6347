"""On a stalled disk, a node exits after 30 s, and until then answers within its command deadline.

Trigger: a node's disk stalls for reads and writes, while clients of another region create shards.
Cause: the event loop reads the store itself, here to look for a tombstone of the new replica, and blocks on an uncached block. The
watchdog is a timer of that loop, so it never fires. The node logs nothing, and keeps accepting clients whose commands get no reply.
The control writes to an existing shard instead. The script needs root, a loop device, /dev/fuse, mkfs.ext4 and unshare(1).
"""

import base64
import ctypes
import errno
import multiprocessing
import os
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import contextmanager
from pathlib import Path

from harness import BASE_PORT, BINARY, REGIONS, ProcessCluster, wait_until

IS_CONTROL = "--control" in sys.argv
VICTIM = "mumbai-1"
KEY_COUNT, VALUE_BYTES = 6400, 16384


def serve_image(device, image_path):
    """Serve image_path as a FUSE file system of one file."""
    init, getattr_, open_, read, write, statfs = 26, 3, 14, 15, 16, 17
    empty_reply_opcodes, no_reply_opcodes = (18, 20, 25), (2, 36, 42)
    image = os.open(image_path, os.O_RDWR)
    while True:
        try:
            request = os.read(device, 1 << 20)
        except OSError:
            return
        opcode, request_id = struct.unpack_from("4xIQ", request)
        error, reply = 0, b""
        if opcode == init:
            reply = struct.pack("IIIIHHI40x", 7, 31, 0, 1 << 5, 16, 12, 128 << 10)
        elif opcode == getattr_:
            reply = struct.pack("Q8xQQ44xII20x", 3600, 1, os.fstat(image).st_size, 0o100600, 1)
        elif opcode in (open_, statfs):
            reply = bytes(16 if opcode == open_ else 80)
        elif opcode in (read, write):
            offset, size = struct.unpack_from("QI", request, 48)
            reply = os.pread(image, size, offset) if opcode == read else struct.pack("I4x", os.pwrite(image, request[80:], offset))
        elif opcode in no_reply_opcodes:
            continue
        elif opcode not in empty_reply_opcodes:
            error = -errno.ENOSYS
        os.write(device, struct.pack("IiQ", 16 + len(reply), error, request_id) + reply)


class StallableCluster(ProcessCluster):
    def start_node(self, name, port=0):
        port = self.ports[name] = port or self.ports[name]
        with (self.directory / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(
                [BINARY, "node", "--name", name, "--region", name.split("-")[0], "--data-dir", self.directory / name, "--cache-mib", "64",
                 "--client-address", f"127.0.0.1:{port}", "--admin-address", f"127.0.0.1:{port + 1}", "--peer-address", f"127.0.0.1:{port + 2}",
                 "--join", ",".join(f"127.0.0.1:{BASE_PORT + 3 * index + 2}" for index in range(3))], stdout=log, stderr=log)

    def evict_tables(self):
        """Remove the tables of VICTIM from the page cache, as on a node whose data exceeds its memory."""
        for path in [*(self.directory / VICTIM).glob("*.sst"), self.directory / "served.img"]:
            try:
                with path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            except FileNotFoundError:
                pass

    def stall_disk(self):
        os.kill(self.disk_server.pid, signal.SIGSTOP)


@contextmanager
def start_cluster():
    """Start three regions with 100 MiB in the shard acme, which VICTIM leads. Its disk is a loop device on serve_image."""
    names = [f"{region}-1" for region in REGIONS[:3]]
    with tempfile.TemporaryDirectory() as directory:
        cluster = StallableCluster(Path(directory))
        image_path, served_path, mount_point = (cluster.directory / name for name in ("disk.img", "served.img", VICTIM))
        subprocess.run(["mkfs.ext4", "-q", "-E", "lazy_itable_init=0", image_path, "3G"], check=True, stdout=subprocess.DEVNULL)
        served_path.touch()
        mount_point.mkdir()
        device = os.open("/dev/fuse", os.O_RDWR)
        if ctypes.CDLL(None).mount(b"disk", bytes(served_path), b"fuse", 0, f"fd={device},rootmode=100000,user_id=0,group_id=0".encode()):
            raise OSError("mount(2) of a FUSE file system failed")
        cluster.disk_server = multiprocessing.get_context("fork").Process(target=serve_image, args=(device, image_path), daemon=True)
        cluster.disk_server.start()
        os.close(device)
        try:
            subprocess.run(["mount", "-o", "loop", served_path, mount_point], check=True)
            for index, name in enumerate(names):
                cluster.start_node(name, BASE_PORT + 3 * index)
            time.sleep(2)
            cluster.run_admin("tokyo", "init", "--nodes", len(names))
            if not wait_until(lambda: all(map(cluster.is_ready, names)), 60):
                raise TimeoutError("the nodes were not ready within 60 s")
            client = cluster.create_client(VICTIM)
            # The states of these replicas fill many blocks, so that few of them are cached.
            for start in range(0, 1000, 100):
                client.send_pipeline([["SET", f"{{old{index}}}key", 1] for index in range(start, start + 100)])
            for start in range(0, KEY_COUNT, 32):
                pairs = [(f"{{acme}}{index:05d}", base64.b64encode(os.urandom(VALUE_BYTES * 3 // 4)).decode()) for index in range(start, start + 32)]
                if (reply := client.retry_command("MSET", *[word for pair in pairs for word in pair])) != "OK":
                    raise RuntimeError(f"MSET failed: {reply}")
            cluster.pin_shard("acme", "mumbai")
            time.sleep(20)
            yield cluster
        finally:
            os.kill(cluster.disk_server.pid, signal.SIGCONT)
            cluster.stop_nodes(*cluster.processes)
            subprocess.run(["umount", mount_point])
            wait_until(lambda: subprocess.run(["umount", served_path], stderr=subprocess.DEVNULL).returncode == 0, 10)
            cluster.disk_server.kill()


def run_case():
    with start_cluster() as cluster:
        client = cluster.create_client("tokyo")
        client.send_pipeline([["STRLEN", f"{{acme}}{index:05d}"] for index in range(KEY_COUNT)])
        cluster.evict_tables()
        cluster.stall_disk()
        client.send_pipeline([["SET", f"{{acme}}{index}" if IS_CONTROL else f"{{new{index}}}key", 1] for index in range(20)])
        # A process cannot end while the kernel blocks one of its threads, so a closed port counts as an exit.
        has_stopped = wait_until(lambda: "refused" in cluster.create_client(VICTIM).send_command("PING"), 60)
        victim_client, start = cluster.create_client(VICTIM), time.monotonic()
        reply = victim_client.send_command("SET", "{acme}key", 1)
        seconds = time.monotonic() - start
        print(f"expected: {VICTIM} stops within 60 s of the stall; got: " +
              ("it has stopped" if has_stopped else f"it accepts clients, and SET returns {reply!r} after {seconds:.1f} s"))
        return 0 if has_stopped else 1


if __name__ == "__main__":
    try:
        if "--in-namespace" not in sys.argv:
            unshare = ["unshare", "--mount"]
            subprocess.run([*unshare, "true"], check=True)
            os.execvp("unshare", [*unshare, sys.executable, *sys.argv, "--in-namespace"])
        exit_status = run_case()
    except Exception as error:
        traceback.print_exc()
        print(f"setup failed: {error}")
        exit_status = 2
    sys.exit(exit_status)
