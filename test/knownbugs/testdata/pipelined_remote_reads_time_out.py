"""Pipelined reads with large replies fail on an idle, healthy cluster, in a region without a read lease.

Trigger: one pipeline in frankfurt has 100 GET commands for a value of 200 KB, whose shard has its only lease in tokyo.
Cause: a connection gets 1 MiB of a shard's replies per round trip, and all commands of the pipeline have the same deadline.
--control sends the same commands in pipelines of five.
"""

import sys

import harness

READ_COUNT, VALUE_BYTES = 100, 200_000


def run_case(is_control: bool) -> tuple[bool, str]:
    with harness.start_dev_cluster() as cluster:
        assert cluster.create_client("tokyo").retry_command("SET", "{acme}doc", "x" * VALUE_BYTES) == "OK"
        cluster.pin_shard("acme", "tokyo")
        reader, pipeline_length = cluster.create_client("frankfurt"), 5 if is_control else READ_COUNT
        assert reader.retry_command("STRLEN", "{acme}doc") == VALUE_BYTES
        replies = [reply for _ in range(READ_COUNT // pipeline_length) for reply in reader.send_pipeline([("GET", "{acme}doc")] * pipeline_length)]
    errors = [reply for reply in replies if isinstance(reply, harness.ReplyError)]
    return not errors, f"expected no error in {READ_COUNT} reads; got {len(errors)}: {errors[:1]}"


if __name__ == "__main__":
    try:
        is_correct, summary = run_case("--control" in sys.argv)
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_correct else 1)
