"""The modeling guide's chunked snapshot stores a document that exceeds one command, and expiry takes constant time.

Trigger: the recipe of "Large documents", twice, for a snapshot of 20 chunks of 1 MiB. No fault is needed.
Cause: PERSIST and EXPIRE read and rewrite a string's whole value, so each chunk costs 2 MiB of the block's 64 MiB of work.
The control has 8 chunks.
"""

import sys
import traceback

import harness

DOCUMENT_KEY = "{w42}doc:7"


def list_chunk_keys(snapshot_id: str, chunk_count: int) -> list[str]:
    return [f"{DOCUMENT_KEY}:snapshot:{snapshot_id}:{index}" for index in range(chunk_count)]


def save_snapshot(client: harness.Client, snapshot_id: str, previous_id: str | None, chunk_count: int) -> list[str]:
    """Return the errors within the reply to EXEC."""
    for key in list_chunk_keys(snapshot_id, chunk_count):
        assert client.retry_command("SET", key, "x" * (1 << 20), "EX", 3600) == "OK"
    replies = client.send_pipeline([
        ["MULTI"], ["REQUIRE", DOCUMENT_KEY, "FIELD", "snapshot", *(["EQ", previous_id] if previous_id else ["ABSENT"])],
        *[["PERSIST", key] for key in list_chunk_keys(snapshot_id, chunk_count)],
        ["HSET", DOCUMENT_KEY, "snapshot", snapshot_id, "chunk_count", chunk_count, "last_update", "1-0"], ["XTRIM", f"{DOCUMENT_KEY}:updates", "MINID", "1-0"],
        *[["EXPIRE", key, 60] for key in list_chunk_keys(previous_id or "", chunk_count if previous_id else 0)], ["EXEC"]])[-1]
    assert isinstance(replies, list), replies
    return [reply for reply in replies if isinstance(reply, harness.ReplyError)]


def run_case(is_control: bool) -> int:
    chunk_count = 8 if is_control else 20
    with harness.start_dev_cluster("--node-flag=--cache-mib=64") as cluster:
        client = cluster.create_client("tokyo")
        errors = save_snapshot(client, "3a9c", None, chunk_count) + save_snapshot(client, "b81f", "3a9c", chunk_count)
        permanent_count = sum(client.retry_command("TTL", key) == -1 for key in list_chunk_keys("3a9c", chunk_count))
    print(f"expected no error, and an expiry on all {chunk_count} old chunks; got {len(errors)} errors {set(errors)}, and {permanent_count} old chunks without one")
    return 1 if errors or permanent_count else 0


if __name__ == "__main__":
    try:
        sys.exit(run_case("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
