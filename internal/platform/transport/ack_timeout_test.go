package transport

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/platform/peer"
)

// deadlineRecorder is a connection that only records its read deadline.
type deadlineRecorder struct {
	net.Conn
	readDeadline time.Time
}

func (r *deadlineRecorder) SetReadDeadline(deadline time.Time) error {
	r.readDeadline = deadline
	return nil
}

// measureAckTimeout returns how long the process runs before it closes a connection without acknowledgements.
func measureAckTimeout(stallStart, stallDuration time.Duration) (runningTime time.Duration) {
	recorder, start := &deadlineRecorder{}, time.Now()
	lane := &sender{transport: &Transport{}, class: peer.ClassBulk, connection: &dialedConnection{Conn: recorder}}
	lane.recordTaken(1)
	for {
		wakeTime := recorder.readDeadline.Sub(start)
		runningTime = wakeTime
		if wakeTime >= stallStart {
			wakeTime = max(wakeTime, stallStart+stallDuration)
			runningTime = wakeTime - stallDuration
		}
		time.Sleep(time.Until(start.Add(wakeTime)))
		if lane.handleDeadline() != nil {
			return runningTime
		}
	}
}

func TestStallDoesNotConsumeAckTimeout(t *testing.T) {
	const step = 50 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		if actual := measureAckTimeout(0, 0); actual != baseAckTimeout+ackGrace {
			t.Errorf("without a stall, the timeout is %v: expected %v", actual, baseAckTimeout+ackGrace)
		}
		for stallStart := time.Duration(0); stallStart < baseAckTimeout; stallStart += step {
			for stallDuration := step; stallDuration < 3*baseAckTimeout; stallDuration += step {
				if actual := measureAckTimeout(stallStart, stallDuration); actual < baseAckTimeout/2 {
					t.Fatalf("a stall of %v after %v left %v of the timeout", stallDuration, stallStart, actual)
				}
			}
		}
	})
}
