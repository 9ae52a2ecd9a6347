package replica

import (
	"testing"

	"sunkv/internal/kv"
)

func TestRenewalVisitsNoOtherRead(t *testing.T) {
	// A visit of the nil read panics.
	r := new(Replica)
	r.requests = &requests{reads: []*Read{nil}}
	if r.renewRead(&kv.Request{WaitID: 1}, nil) {
		t.Error("a request with an unknown WaitID continued a read")
	}
}
