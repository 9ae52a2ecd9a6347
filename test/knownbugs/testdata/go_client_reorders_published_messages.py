"""One client's messages stay in order.

Trigger: the publisher's node gets a planned stop while a slow link holds its messages for over a second.
Cause: the client waits only one second before it publishes at another node. The control leaves the link at full speed.
"""

import os
import signal
import subprocess
import sys
import time
import traceback
from pathlib import Path

import harness

GO_PROGRAM = r'''
package main

import (
	"context"
	"log"
	"os"
	"time"

	"sunkv/client"
)

func main() {
	c, err := client.New(client.Options{Regions: [][]string{{os.Args[1]}, {os.Args[2]}}})
	if err != nil {
		log.Fatal(err)
	}
	for number := range 1500 {
		c.Publish(context.Background(), "{acme}changes", number)
		time.Sleep(10 * time.Millisecond)
	}
}
'''


def build_program(directory: Path) -> Path:
    (directory / "main.go").write_text(GO_PROGRAM)
    subprocess.run(["go", "build", "-o", directory / "program", directory / "main.go"], cwd=os.environ["SUNKV_SOURCE"], check=True)
    return directory / "program"


def run_case(is_control: bool) -> tuple[bool, str]:
    with harness.start_dev_cluster() as cluster:
        subscriber = cluster.create_client("frankfurt")
        assert subscriber.send_command("SUBSCRIBE", "{acme}changes")[0] == "subscribe"
        addresses = [f"127.0.0.1:{cluster.get_port(region)}" for region in ("tokyo", "frankfurt")]
        program = subprocess.Popen([build_program(cluster.directory), *addresses], stderr=subprocess.DEVNULL)
        try:
            time.sleep(2)
            if not is_control:
                cluster.start_fault("cap", "tokyo/frankfurt", value=0.01)
            time.sleep(0.5)
            os.kill(cluster.get_pid("tokyo-1"), signal.SIGTERM)
            assert program.wait(timeout=90) == 0
        finally:
            program.kill()
        time.sleep(1)
        numbers, reply = [], subscriber.send_command("PING")
        while reply[0] == "message":
            numbers.append(int(reply[2]))
            reply = subscriber.read_reply()
    assert len(numbers) > 1000
    inversions = [numbers[max(index - 2, 0):index + 2] for index in range(1, len(numbers)) if numbers[index] < numbers[index - 1]]
    return not inversions, f"expected ascending numbers; got {len(numbers)} messages, with these inversions: {inversions[:3]}"


if __name__ == "__main__":
    try:
        is_kept, summary = run_case("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
