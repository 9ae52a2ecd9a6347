#!/usr/bin/env python3
"""Prints where the measured node's time goes in 2 s: waits for mutexes, blocked goroutines, and CPU time by area."""
import collections, concurrent.futures, os, re, subprocess, tempfile, time, urllib.request

base_url = f"http://127.0.0.1:{int(os.environ['PORT']) + 1}/debug/pprof/"
AREAS = [("gc", r"gcBgMark|gcAssist|bgsweep"), ("flush", r"pebble/v2\.\(\*DB\)\.(flush|compact)"), ("memtable", r"memTable\)\.apply"), ("apply", r"applyShortJobs|startLongTask|ReadAhead"),
         ("log", r"sharedLog\)\.start.func1$|startLogWrite.func"), ("pebbleread", r"pebbleReader"), ("read", r"Backend\)\.TryRead"), ("peersend", r"transport.*(flush|writePending)"),
         ("nodeloop", r"runWithWatchdog"), ("loop", r"systemloop.*(runCallback|TryRun|\.Run$)"), ("peerrecv", r"transport\."), ("clientsys", r"socket\.(transferBytes|.*poller)"), ("server", r"redis/|workerpool"), ("sched", r"runtime\.(schedule|mcall)")]


def fetch(path):
    return urllib.request.urlopen(base_url + path).read()


def shorten(name):
    return re.sub(r"[(*)]", "", name.rsplit("/", 1)[-1])[:42]


def find_caller(stack):
    return shorten(next((name for name in stack if not re.match(r"(runtime|sync|internal/|time\.)", name)), stack[0]))


def list_traces(data, path):
    open(path, "wb").write(data)
    for block in subprocess.run(["go", "tool", "pprof", "-traces", "-unit=ms", path], capture_output=True, text=True).stdout.split("-----------+")[1:]:
        lines = [line.strip().removesuffix(" (inline)") for line in block.splitlines()[1:] if not re.match(r"\s*\w+: ", line)]
        if lines:
            value, lines[0] = lines[0].split(None, 1)
            yield float(value.removesuffix("ms")), lines


def print_top(title, counts, count, scale):
    print(title, " ".join(f"{name}={value * scale:.2f}" for name, value in counts.most_common(count)))


with concurrent.futures.ThreadPoolExecutor() as pool:
    cpu, mutex = pool.submit(fetch, "profile?seconds=2"), pool.submit(fetch, "mutex?seconds=2")
    time.sleep(1.9)
    goroutines = fetch("goroutine?debug=1").decode()
time.sleep(float(os.environ.get("BREAKDOWN_DELAY", 0)))
blocked, areas, waits, leaves = (collections.Counter() for _ in range(4))
for block in goroutines.split("\n", 1)[1].split("\n\n"):
    if stack := re.findall(r"#\t\S+\t(\S+)\+0x", block):
        blocked[find_caller(stack)] += int(block.split()[0])
for milliseconds, stack in list_traces(cpu.result(), f"{tempfile.gettempdir()}/cpu.{os.environ['PORT']}"):
    areas[next((area for area, pattern in AREAS if any(re.search(pattern, name) for name in stack)), "other")] += milliseconds
    leaves[shorten(stack[0])] += milliseconds
for milliseconds, stack in list_traces(mutex.result(), f"{tempfile.gettempdir()}/mutex.{os.environ['PORT']}"):
    waits[find_caller(stack)] += milliseconds
print_top("cores", areas, 15, 1 / 2000)
print_top("leaves", leaves, 5, 1 / 2000)
print_top("waiters", waits, 5, 1 / 2000)
print("goroutines", " ".join(f"{name}={count}" for name, count in blocked.most_common(7) if not re.search("takeJob|readAcks|ackReader", name)))
