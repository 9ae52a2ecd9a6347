package node

import (
	"testing"
	"time"

	"sunkv/internal/pubsub"
	"sunkv/internal/redis/server"
)

func TestShutdownStepsFitInto20Seconds(t *testing.T) {
	for _, handoffTime := range []time.Duration{0, maxHandoffTime / 2, maxHandoffTime} {
		timeout := computeConnectionDrainTimeout(handoffTime)
		if total := handoffTime + timeout + pubsub.StopNoticeTimeout + closeContactsTimeout; total >= 20*time.Second || timeout <= server.DefaultDeadline {
			t.Errorf("after handoffs of %v, connections get %v and all steps %v, expected over %v and under 20s", handoffTime, timeout, total, server.DefaultDeadline)
		}
	}
}

func TestWaitForAStalledDiskFitsInto20Seconds(t *testing.T) {
	for _, drainTime := range []time.Duration{0, maxHandoffTime + closeContactsTimeout, maxDrainTime} {
		if timeout := computeWorkerStopTimeout(drainTime); timeout <= 0 || drainTime+timeout >= 20*time.Second {
			t.Errorf("after a drain of %v, the workers get %v, expected a total under 20s", drainTime, timeout)
		}
	}
}

func TestWaitForPublishedMessagesFitsInto20Seconds(t *testing.T) {
	for _, drainTime := range []time.Duration{0, maxHandoffTime + computeConnectionDrainTimeout(maxHandoffTime)} {
		if timeout := computeMessageDrainTimeout(drainTime); timeout < pubsub.StopNoticeTimeout || drainTime+timeout+closeContactsTimeout > maxDrainTime {
			t.Errorf("after a drain of %v, messages get %v, expected at least %v and a total of at most %v", drainTime, timeout, pubsub.StopNoticeTimeout, maxDrainTime)
		}
	}
}
