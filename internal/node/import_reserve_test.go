package node

import (
	"testing"

	"sunkv/internal/platform/diskspace"
)

func TestTemporaryFileOnAnotherDiskConsumesNoReserve(t *testing.T) {
	low, empty := diskspace.Usage{AvailableBytes: 1 << 30, SizeBytes: 100 << 30}, diskspace.Usage{AvailableBytes: 100 << 30, SizeBytes: 100 << 30}
	for _, test := range []struct {
		data, temporary diskspace.Usage
		expected        bool
	}{{low, low, true}, {low, empty, false}, {empty, low, false}} {
		if actual := mayConsumeReserve(test.data, test.temporary); actual != test.expected {
			t.Errorf("mayConsumeReserve(%+v, %+v) = %v, expected %v", test.data, test.temporary, actual, test.expected)
		}
	}
}
