"""A plain DBSIZE counts the keys of the shard `default`, and go-redis's cluster client works.

Trigger: `ClusterClient.DBSize` in a region with two nodes. No fault is needed.
Cause: a cluster client adds the replies of all nodes, and each node counts the whole shard. The control has one node per region.
"""

import os
import subprocess
import sys
import traceback

import harness

KEY_COUNT = 10
GO_PROGRAM = r'''
package main

import (
	"context"
	"fmt"
	"os"

	"github.com/redis/go-redis/v9"
)

func main() {
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{os.Args[1]}, MaxRetries: -1, MaxRedirects: -1})
	keyCount, err := client.DBSize(context.Background()).Result()
	if err != nil {
		fmt.Println(err)
		return
	}
	fmt.Println(keyCount)
}
'''


def run_case(is_control: bool) -> int:
    with harness.start_dev_cluster("--nodes-per-region", "1" if is_control else "2", "--node-flag=--cache-mib=64") as cluster:
        program = cluster.directory / "program"
        (cluster.directory / "main.go").write_text(GO_PROGRAM)
        subprocess.run(["go", "build", "-o", program, cluster.directory / "main.go"], cwd=os.environ["SUNKV_SOURCE"], check=True)
        assert cluster.create_client("tokyo").retry_command("MSET", *[word for index in range(KEY_COUNT) for word in (f"key{index}", 1)]) == "OK"
        output = subprocess.run([program, f"127.0.0.1:{cluster.get_port('tokyo')}"], stdout=subprocess.PIPE, text=True, timeout=60, check=True).stdout.strip()
    assert output.isdigit() or output.startswith("ERR"), output
    print(f"expected {KEY_COUNT} or a refusal; got {output}")
    return 1 if output.isdigit() and int(output) != KEY_COUNT else 0


if __name__ == "__main__":
    try:
        sys.exit(run_case("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
