package pebblestore

import (
	"sync"
	"time"
)

const (
	// compactedBytesPerCopiedByte exceeds the store's write amplification, so that throttled copies let level 0 shrink.
	compactedBytesPerCopiedByte = 6
	// maxCopyCreditBytes bounds both the credit and the debt, and so each burst and each wait.
	maxCopyCreditBytes = 1 << 20
	// After a compaction has paused for minSaturatedPause, the processors count as saturated for saturationDuration.
	minSaturatedPause, saturationDuration = 5 * time.Millisecond, time.Second
	// throttleSublevelCount is the depth of level 0 from which copies need credit.
	throttleSublevelCount = 4
)

// copyCredit limits copies to the progress of compactions while requests saturate the processors. Otherwise level 0
// deepens, each sublevel raises the cost of reads, and even less time remains for compactions.
type copyCredit struct {
	mutex         sync.Mutex
	byteCount     int64
	saturationEnd time.Time
}

// addBytes adds credit, or spends it if byteCount is negative.
func (c *copyCredit) addBytes(byteCount int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.byteCount = min(max(c.byteCount+byteCount, -maxCopyCreditBytes), maxCopyCreditBytes)
}

func (c *copyCredit) recordPause(pause time.Duration) {
	if pause >= minSaturatedPause {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.saturationEnd = time.Now().Add(saturationDuration)
	}
}

// mustWait reports whether copies must wait while compactions lag by sublevelCount.
func (c *copyCredit) mustWait(sublevelCount int32) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return sublevelCount >= overloadSublevelCount || sublevelCount >= throttleSublevelCount && c.byteCount < 0 && time.Now().Before(c.saturationEnd)
}
