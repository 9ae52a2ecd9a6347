package pebblestore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

func TestCopiesFollowCompactionsOnlyWhileProcessorsAreSaturated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var credit copyCredit
		checkWait := func(state string, sublevelCount int32, expected bool) {
			if actual := credit.mustWait(sublevelCount); actual != expected {
				t.Errorf("%s: mustWait(%d) = %v, expected %v", state, sublevelCount, actual, expected)
			}
		}
		credit.addBytes(-100 * maxCopyCreditBytes)
		credit.recordPause(minSaturatedPause - 1)
		checkWait("unsaturated", overloadSublevelCount-1, false)
		credit.recordPause(minSaturatedPause)
		checkWait("saturated", throttleSublevelCount-1, false)
		checkWait("saturated", throttleSublevelCount, true)

		const neededBytes = maxCopyCreditBytes * compactedBytesPerCopiedByte
		pacer := compactionPacer{credit: &credit}
		for step := range uint64(5) {
			pacer.CumulativeStats(pebble.CompactionGrantHandleStats{CumWriteBytes: step * neededBytes / 4})
			checkWait("compacting", throttleSublevelCount, step < 4)
		}
		checkWait("with credit", overloadSublevelCount, true)
		credit.addBytes(-1)
		time.Sleep(saturationDuration)
		checkWait("no longer saturated", throttleSublevelCount, false)
	})
}
