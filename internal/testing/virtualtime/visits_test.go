package virtualtime_test

import (
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

func TestCallbackFailsBeyondMaxVisitCount(t *testing.T) {
	world := virtualtime.NewWorld(virtualtime.Config{})
	node, marks := world.StartNode(topology.Node{ID: 1}), make([]eventloop.VisitMark, eventloop.MaxVisitCount+1)
	visitReplicas := func(visited []eventloop.VisitMark) {
		for index := range 2 * len(visited) {
			node.CountVisit(&visited[index%len(visited)])
		}
	}
	node.Defer(func() { visitReplicas(marks[1:]) })
	node.Defer(func() { visitReplicas(marks[:1]) })
	world.RunFor(time.Second)
	visitReplicas(marks)
	defer func() {
		if recover() == nil {
			t.Errorf("a callback visited %d replicas, expected a panic", len(marks))
		}
	}()
	node.Post(func() { visitReplicas(marks) })
	world.RunFor(time.Second)
}
