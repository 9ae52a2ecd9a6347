"""Busy Celery workers run while nodes fail. One is stopped, no other may exit, and every accepted task must get its result."""
import time
from contextlib import suppress

from celery import group
from celery.exceptions import TimeoutError
from celery.result import ResultSet

from celery_support import start_worker
from support import require_equal, run_check, start_faults


def wait_for_workers(worker_count):
    from celery_tasks import get_worker_name

    names, deadline = set(), time.monotonic() + 90
    while len(names) < worker_count and time.monotonic() < deadline:
        names.update(group([get_worker_name.s()] * 12)().get(timeout=60))
    require_equal("consuming workers", len(names), worker_count)


def check_tasks():
    from celery_tasks import application, repeat_text

    stopped_worker, *workers = [start_worker(pool, f"worker{index}") for index, pool in enumerate(["prefork", "solo"] * 3)]
    wait_for_workers(len(workers) + 1)
    # Workers hold these until they are due, so the stopped one must return some.
    delayed_results = group([repeat_text.s("a", 1)] * 12).apply_async(countdown=30)
    has_faults, results = start_faults(), []
    while has_faults():
        results.append(repeat_text.delay("a", len(results)))
        time.sleep(0.1)
        if len(results) == 20:
            stopped_worker.terminate()
    require_equal("exit statuses", [worker.poll() for worker in workers], [None] * len(workers))
    with suppress(TimeoutError):
        ResultSet(results, app=application).get(timeout=90)
    client = application.backend.client
    require_equal(f"with {client.llen(application.conf.task_default_queue)} queued and {client.hlen('unacked')} unacknowledged, the tasks without their result",
                  [count for count, result in enumerate(results) if result.result != "a" * count], [])
    require_equal("delayed results", delayed_results.get(timeout=60), ["a"] * 12)
    require_equal("exit status of the stopped worker", stopped_worker.wait(30), 0)
    wait_for_workers(len(workers))


run_check(check_tasks, 600)
