"""After a restriction, no data of a shard stays outside its allowed regions.

Trigger: a backup job saves a shard to the main destination, and the shard is then restricted. Further backups follow, without --keep.
--control restricts the shard before the first backup.
Cause: only retention deletes layers. Neither `restrict --wait`, nor a later backup, nor `status` reports the earlier ones.
"""

import secrets
import sys
import traceback
from pathlib import Path

import harness

ALLOWED_REGIONS = "mumbai,frankfurt,virginia"


def list_files_with_value(directory: Path, value: str) -> list[str]:
    return [str(path.relative_to(directory)) for path in directory.rglob("*") if path.is_file() and value.encode() in path.read_bytes()]


def run_case(is_control: bool) -> int:
    with harness.start_process_cluster(5) as cluster:
        value, main_directory, region_directory = secrets.token_urlsafe(24), cluster.directory / "main", cluster.directory / "region"
        main_directory.mkdir()
        region_directory.mkdir()

        def run_backup(*flags: str) -> str:
            return cluster.run_admin("frankfurt", "backup", f"file://{main_directory}", "--region-destination", f"frankfurt=file://{region_directory}", *flags)

        assert cluster.create_client("tokyo").retry_command("SET", "{acme}key", value) == "OK"
        if not is_control:
            run_backup()
        output = cluster.run_admin("frankfurt", "shard", "restrict", "acme", "--regions", ALLOWED_REGIONS, "--wait", check=False)
        output += run_backup() + run_backup("--full") + cluster.run_admin("frankfurt", "status", check=False)
        assert list_files_with_value(region_directory, value), "the destination of frankfurt lacks the value"
        actual, is_reported = list_files_with_value(main_directory, value), "layer" in output.lower()
        print(f"expected no object with the value in the main destination, or a warning; got the objects {actual}, and is_reported={is_reported}")
        return 1 if actual and not is_reported else 0


if __name__ == "__main__":
    try:
        sys.exit(run_case("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
