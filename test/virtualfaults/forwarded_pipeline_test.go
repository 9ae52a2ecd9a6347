package virtualfaults

import (
	"fmt"
	"strings"
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

// delayedAckNetwork counts as queued the 128 KiB that the real transport can deliver without an acknowledgement.
type delayedAckNetwork struct{ peer.Network }

func (n delayedAckNetwork) QueuedBytes(to topology.NodeID, class peer.Class) int {
	queuedBytes := n.Network.QueuedBytes(to, class)
	if class == peer.ClassReplication && queuedBytes > 16<<10 {
		queuedBytes += 128 << 10
	}
	return queuedBytes
}

func TestForwardedPipelineIsNotRefusedOnIdleLink(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{
		LinkMbitS: 10, Settings: `{"link_mbit_s": 10}`, Configure: func(config *services.Config) { config.Network = delayedAckNetwork{config.Network} },
	})
	c.CreateShard(c.Node("tokyo"), "s")
	writer, successCount := c.Node("singapore"), 0
	const writeCount = 600
	for index := range writeCount {
		writer.Executor.Submit(c.NewRequest(writer, "SET", fmt.Sprint("{s}", index), strings.Repeat("x", 1000)), func(response kv.Response) {
			if response.Err == nil {
				successCount++
			}
		})
	}
	c.RunFor(virtualcluster.RequestTimeout)
	if successCount != writeCount {
		t.Errorf("%d writes succeeded, expected %d", successCount, writeCount)
	}
}
