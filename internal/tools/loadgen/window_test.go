package loadgen

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPreloadWindowFollowsLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWindow(400)
		first, second := w.acquire(40), w.acquire(40)
		time.Sleep(targetPreloadLatency)
		w.release(40, first)
		w.release(40, second)
		if w.limit != 70 {
			t.Errorf("the limit is %v after two slow requests of one round, expected 70", w.limit)
		}
		w.release(1000, w.acquire(1000))
		if w.limit != 320 {
			t.Errorf("the limit is %v after a fast request, expected 320", w.limit)
		}
	})
}
