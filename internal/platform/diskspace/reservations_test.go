package diskspace

import (
	"testing"

	"sunkv/internal/topology"
)

func TestReserveReplacesTheReservationOfItsShard(t *testing.T) {
	var ledger Ledger
	for _, step := range []struct {
		shardID     uint64
		reservation Reservation
		// expectedSums holds the bytes of all replicas, of followers, and of the leaders with a member on node 2.
		expectedSums [3]uint64
	}{
		{1, Reservation{RecordBytes: 100, Members: []topology.NodeID{1, 2}}, [3]uint64{100, 0, 100}},
		{2, Reservation{RecordBytes: 30, Members: []topology.NodeID{1, 3}}, [3]uint64{130, 0, 100}},
		{1, Reservation{RecordBytes: 60}, [3]uint64{90, 60, 0}},
		{1, Reservation{}, [3]uint64{30, 0, 0}},
	} {
		ledger.Reserve(step.shardID, step.reservation)
		totalBytes, followerBytes := ledger.SumReservations()
		if sums := [3]uint64{totalBytes, followerBytes, ledger.SumLeaderReservations(2)}; sums != step.expectedSums {
			t.Fatalf("after %+v for shard %d, the sums are %v, expected %v", step.reservation, step.shardID, sums, step.expectedSums)
		}
	}
}
