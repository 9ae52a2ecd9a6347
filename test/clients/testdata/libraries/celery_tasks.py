"""The guide's configuration of Celery, at the address in SUNKV_URL."""
import os

from celery import Celery

from sunkv_celery import configure_application

application = Celery()
configure_application(application, os.environ["SUNKV_URL"])
application.conf.task_default_queue = os.environ["QUEUE_NAME"]


@application.task(name="repeat_text")
def repeat_text(text, count):
    return text * count


@application.task(name="join_texts")
def join_texts(texts):
    return "".join(texts)


@application.task(name="get_worker_name", bind=True)
def get_worker_name(task):
    return task.request.hostname
