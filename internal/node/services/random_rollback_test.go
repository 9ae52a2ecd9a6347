package services_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/virtualcluster"
)

// appender appends unique entries to one shard, and checks every read against the acknowledged ones.
type appender struct {
	*testCluster
	name         string
	writeCount   int
	acknowledged []string
}

func (a *appender) step() {
	node := a.Nodes[a.Rand().IntN(len(a.Nodes))]
	if !node.IsRunning() {
		return
	}
	expected := a.acknowledged
	submitRequest(node, a.name, "", func(response kv.Response) {
		if response.Err == nil {
			a.checkValue(string(response.Result), expected)
		}
	})
	a.writeCount++
	entry := fmt.Sprintf("[%d]", a.writeCount)
	submitRequest(node, a.name, entry, func(response kv.Response) {
		if response.Err == nil {
			a.acknowledged = append(a.acknowledged, entry)
		}
	})
}

func (a *appender) checkValue(value string, expected []string) {
	for _, entry := range expected {
		if !strings.Contains(value, entry) {
			a.t.Fatalf("at %v, a read of shard %s lacks the acknowledged entry %s", a.Now(), a.name, entry)
		}
	}
}

func TestRandomFaultsAroundRollback(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := newTestCluster(t, seed)
			c.machine = appendMachine{}
			c.initialize(3+c.Rand().IntN(4), 1+c.Rand().IntN(2))
			if err := c.updateSettings(c.Nodes[0], `{"repair_after_seconds": 90, "region_repair_after_seconds": 600}`); err != nil {
				t.Fatal(err)
			}
			runRandomRollback(c)
		})
	}
}

func runRandomRollback(c *testCluster) {
	var appenders []*appender
	for index := range 4 {
		appenders = append(appenders, &appender{testCluster: c, name: fmt.Sprint("s", index)})
		c.executeWithin(virtualcluster.RequestTimeout, c.Nodes[index%len(c.Nodes)], appenders[index].name, "0")
	}
	run := func(duration time.Duration) {
		for end := c.Now() + duration; c.Now() < end; c.RunFor(40 * time.Millisecond) {
			appenders[c.Rand().IntN(len(appenders))].step()
		}
	}
	runWithFaults := func(faultCount int) {
		for range faultCount {
			injectFault(c)
			run(time.Second + c.RandomDuration(3*time.Second))
		}
	}
	ids, restored := c.listIDs(c.Nodes...), c.Nodes[c.Rand().IntN(3)]
	runWithFaults(3)
	oldDisk := restored.Engine.CrashClone(0)
	runWithFaults(c.Rand().IntN(3))
	// The last writes reach only the restored node and one other node, and the next faults start without that node.
	partner := c.Nodes[(slices.Index(c.Nodes, restored)+1+c.Rand().IntN(2))%len(c.Nodes)]
	repairFaults(c)
	c.partition(restored, partner)
	run(time.Second + c.RandomDuration(5*time.Second))
	repairFaults(c)
	c.partition(partner)
	if c.Rand().IntN(2) > 0 {
		c.CutPower(restored)
	}
	c.restartOn(restored, oldDisk)
	run(c.RandomDuration(8 * time.Second))
	runWithFaults(3)
	repairFaults(c)
	for _, a := range appenders {
		expected := a.acknowledged
		a.checkValue(c.executeWithin(100*time.Second, c.Nodes[0], a.name, ""), expected)
	}
	for index, node := range c.Nodes {
		if node != restored && node.Self.ID != ids[index] {
			c.t.Errorf("%s changed its node id without a rollback", node.Self.Name)
		}
	}
}

func repairFaults(c *testCluster) {
	c.UnblockAll()
	for _, node := range c.Nodes {
		if node.IsStopped() && node.Failure == nil {
			c.Boot(node)
		}
	}
}

// injectFault replaces the faults in force by a random partition, a random power loss, both or neither.
func injectFault(c *testCluster) {
	repairFaults(c)
	drawNodes := func(share float64) []*virtualcluster.Node {
		return slices.DeleteFunc(slices.Clone(c.Nodes), func(*virtualcluster.Node) bool { return c.Rand().Float64() > share })
	}
	if c.Rand().IntN(3) > 0 {
		c.partition(drawNodes(0.35)...)
	}
	if c.Rand().IntN(2) > 0 {
		c.CutPower(drawNodes(0.25)...)
	}
}
