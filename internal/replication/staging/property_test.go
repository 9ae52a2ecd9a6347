package staging

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualtime"
)

// copyModel changes one shard while its replicas lag, crash, leave and return. Every installation checks the records
// against the log, and so does every step for every replica.
type copyModel struct {
	cluster *testCluster
	shard   *testShard
}

func (m *copyModel) drawNode(t *rapid.T) *testNode {
	return m.cluster.nodes[rapid.IntRange(0, len(m.cluster.nodes)-1).Draw(t, "node")]
}

func (m *copyModel) write(t *rapid.T) {
	for range rapid.IntRange(1, 12).Draw(t, "entryCount") {
		var value []byte
		if length := rapid.SampledFrom([]int{-1, -1, 0, 20, 9000}).Draw(t, "valueBytes"); length >= 0 {
			value = m.cluster.generateValue(length)
		}
		m.shard.appendEntry(fmt.Sprintf("key%06d", rapid.IntRange(0, 30).Draw(t, "key")), value)
	}
	m.shard.applyAll(m.cluster.nodes[0])
}

func (m *copyModel) apply(t *rapid.T) {
	m.shard.applyUpTo(m.drawNode(t), m.shard.lastIndex()-rapid.Uint64Range(0, min(5, m.shard.lastIndex())).Draw(t, "lag"))
}

func (m *copyModel) stage(t *rapid.T) {
	// A node with a replica refuses.
	_, _ = m.drawNode(t).service.Stage(m.shard.buildRequest(Priority(rapid.IntRange(0, 3).Draw(t, "priority"))))
}

func (m *copyModel) catchUp(t *rapid.T) {
	if node := m.drawNode(t); node != m.cluster.nodes[0] && !node.service.IsInstalling(1) {
		node.startCatchUp(m.shard, rapid.Uint64Range(1, m.shard.lastIndex()).Draw(t, "minIndex"))
	}
}

func (m *copyModel) cancel(t *rapid.T) {
	service := m.drawNode(t).service
	[]func(shard.ID){service.CancelCatchUp, service.CancelStage, service.DeleteCopy}[rapid.IntRange(0, 2).Draw(t, "method")](1)
}

func (m *copyModel) retain(t *rapid.T) {
	if node := m.drawNode(t); node != m.cluster.nodes[0] && node.replicas[1] != nil && !node.service.IsInstalling(1) {
		node.retain(m.shard)
	}
}

func (m *copyModel) crash(t *rapid.T) {
	m.drawNode(t).restart(rapid.IntRange(0, 4).Draw(t, "keptBatchCount"))
}

func (m *copyModel) partition(t *rapid.T) {
	m.cluster.world.UnblockAll()
	m.cluster.world.Isolate(m.drawNode(t).self.ID)
}

func (m *copyModel) run(t *rapid.T) {
	m.cluster.world.RunFor(rapid.SampledFrom([]time.Duration{1, 60, 110, 160, 300, 1000, 12_000}).Draw(t, "milliseconds") * time.Millisecond)
}

func (m *copyModel) checkReplicas(*rapid.T) {
	for _, node := range m.cluster.nodes {
		if state := node.replicas[1]; state != nil && !node.service.IsInstalling(1) {
			m.shard.checkRecords(node, state.Index)
			node.checkChangeIndex(state)
		}
	}
}

func TestCopyEqualsSourceAtReportedIndex(t *testing.T) { checkCopyModel(t, 6000) }

// The shard is large enough for stripes, and starts with a request that makes them.
func TestStripedCopyEqualsSourceAtReportedIndex(t *testing.T) { checkCopyModel(t, 15_000) }

func checkCopyModel(t *testing.T, valueBytes int) {
	rapid.Check(t, func(t *rapid.T) {
		c := newTestCluster(t, clusterOptions{
			world: virtualtime.Config{Seed: rapid.Uint64().Draw(t, "seed"), LinkMbitS: 4},
			service: Config{
				TombstoneLifetime: rapid.SampledFrom([]time.Duration{5 * time.Second, time.Hour}).Draw(t, "lifetime"),
				MinBulkBytes:      rapid.SampledFrom([]int{10_000, DefaultMinBulkBytes}).Draw(t, "minBulkBytes"),
			},
		})
		m := &copyModel{cluster: c, shard: c.createShard(1, 30, valueBytes, c.nodes...)}
		c.nodes[3].retain(m.shard)
		c.nodes[3].service.DeleteCopy(1)
		if valueBytes*30 > 3*minStripeBytes {
			m.write(t)
			c.nodes[3].stage(m.shard.buildRequest(PriorityDemand))
			m.run(t)
		}
		faultRate := rapid.SampledFrom([]float64{0, 0.01}).Draw(t, "faultRate")
		c.world.SetMessageFaults(virtualtime.MessageFaults{LossRate: faultRate, DuplicateRate: 5 * faultRate, ReorderRate: faultRate, ReorderDelay: time.Second})
		actions := []func(*rapid.T){m.apply, m.stage, m.stage, m.catchUp, m.catchUp, m.cancel, m.retain, m.crash, m.partition}
		t.Repeat(map[string]func(*rapid.T){"": m.checkReplicas, "step": func(t *rapid.T) {
			m.write(t)
			m.apply(t)
			actions[rapid.IntRange(0, len(actions)-1).Draw(t, "action")](t)
			m.run(t)
		}})
		c.world.UnblockAll()
		c.world.RunFor(time.Second)
		for _, node := range c.nodes[1:] {
			c.waitUntil(time.Minute, "finished installation", func() bool { return !node.service.IsInstalling(1) })
			node.catchUp(m.shard)
		}
		m.checkReplicas(t)
	})
}
