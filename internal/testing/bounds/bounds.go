// Package bounds asserts the limits that the fault tests on real processes and in virtual time share.
package bounds

import (
	"cmp"
	"testing"
	"time"
)

// MaxOutage is the promised bound on the time that a shard with a quorum accepts no write.
const MaxOutage = 5 * time.Second

// ExpectAtMost logs measured, and fails t if it exceeds limit.
func ExpectAtMost[T cmp.Ordered](t *testing.T, description string, measured, limit T) {
	t.Helper()
	t.Logf("%s: %v", description, measured)
	if measured > limit {
		t.Errorf("%s: expected at most %v", description, limit)
	}
}
