package diskspace

import "testing"

func TestChargesExhaustTheQuorumHeadroom(t *testing.T) {
	ledger := Ledger{usage: Usage{AvailableBytes: 8 << 20, SizeBytes: 1 << 30, FlushBytes: 9 << 20}, reserveBytes: 512 << 20}
	for _, expected := range []int64{2 << 20, 1 << 20, 0} {
		if actual := ledger.ComputeQuorumHeadroom(); actual != expected {
			t.Errorf("the quorum headroom is %d bytes, expected %d", actual, expected)
		}
		ledger.ChargeBytes(1 << 20)
	}
}
