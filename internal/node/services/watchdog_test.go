package services

import (
	"errors"
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

func TestOnlyLastingStallStopsNode(t *testing.T) {
	var failure error
	world := virtualtime.NewWorld(virtualtime.Config{OnFail: func(_ *virtualtime.Node, err error) { failure = err }})
	node := world.StartNode(topology.Node{ID: 1})
	watchQueue(node, eventloop.QueueLog)
	node.StallQueue(eventloop.QueueLog, MaxDiskStall-time.Second)
	world.RunFor(MaxDiskStall / 2)
	node.Pause()
	world.RunFor(time.Hour)
	node.Resume()
	world.RunFor(time.Minute)
	if failure != nil {
		t.Fatalf("node stopped after a short stall and a pause: %v", failure)
	}
	node.StallQueue(eventloop.QueueLog, time.Hour)
	world.RunFor(MaxDiskStall + 2*watchdogInterval)
	if !errors.Is(failure, ErrDiskStalled) {
		t.Fatalf("failure = %v, expected ErrDiskStalled", failure)
	}
}
