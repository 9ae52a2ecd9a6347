package lifecycle_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/operation"
	"sunkv/internal/kv"
	"sunkv/internal/redis/server"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

func TestFirstWriteAfterDropMeetsItsDeadline(t *testing.T) {
	if err := recreateDroppedShards(t, false, false); err != nil {
		t.Error(err)
	}
}

func TestGracefulStopFailsNoCreation(t *testing.T) {
	if err := recreateDroppedShards(t, true, false); err != nil {
		t.Error(err)
	}
}

func TestGracefulStopFailsNoCreationBeforeTheNotice(t *testing.T) {
	if err := recreateDroppedShards(t, true, true); err != nil {
		t.Error(err)
	}
}

// recreateDroppedShards writes to dropped shards from a distant node that has routes to them, and returns the first error.
// If stopsNeighbor is set, the other node of its region stops gracefully meanwhile. If withholdsNotices is set, it keeps those routes.
func recreateDroppedShards(t *testing.T, stopsNeighbor, withholdsNotices bool) error {
	const shardCount = 40
	f := newFixture(t, virtualcluster.Options{NodesPerRegion: 2, EnablePlanner: true, Settings: `{"policy": "static"}`})
	home, writer, stopped := f.Node("oregon"), f.Node("mumbai-1"), f.Node("mumbai-2")
	if withholdsNotices {
		f.SetFilter(func(packet *virtualtime.Packet) bool {
			return packet.To != writer.ID() || packet.Kind != operation.KindPosition
		})
	}
	for index := range shardCount {
		key := fmt.Sprintf("{%d}key", index)
		f.MustRun(home, "SET", key, "value")
		f.MustRun(writer, "SET", key, "value")
		// The command would wait until the writer has read its notice.
		end := f.Now() + 2*time.Second
		operator := f.newInterruptedOperator(home.Self.Name, func() bool { return withholdsNotices && f.Now() > end })
		if _, err := operator.Drop(adminapi.Drop{Name: fmt.Sprint(index)}); withholdsNotices {
			f.requireError(err, errInterrupted, "is dropped")
		} else {
			f.requireSuccess(err)
		}
	}
	var failures []error
	for index := range shardCount {
		if index == shardCount/2 && stopsNeighbor {
			stopped.Drain(func() { stopped.Detector.CloseContacts(func() { f.After(0, stopped.Crash) }) })
		}
		request := f.NewRequest(writer, "SET", fmt.Sprintf("{%d}key", index), "value")
		request.Deadline = writer.Now().Add(server.DefaultDeadline)
		writer.Executor.Submit(request, func(response kv.Response) {
			failures = append(failures, response.Err)
		})
		f.RunFor(50 * time.Millisecond)
	}
	f.RunFor(virtualcluster.RequestTimeout)
	return cmp.Or(failures...)
}

// A competing creation in a distant region and a graceful stop can add 0.9s together.
func TestCreationAtAnyNodeLeavesTimeForGracefulStop(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{NodesPerRegion: 2, EnablePlanner: true, Settings: `{"policy": "static"}`})
	for index, node := range slices.Repeat(f.Nodes, 4) {
		startTime := f.Now()
		f.MustRun(node, "SET", fmt.Sprintf("{%d}key", index), "value")
		if f.Now()-startTime > 800*time.Millisecond {
			t.Errorf("a creation at %s took %v, expected at most 800ms", node.Self.Name, f.Now()-startTime)
		}
	}
}
