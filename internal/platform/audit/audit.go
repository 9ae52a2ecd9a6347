// Package audit records administrative actions and refused access in a node's log.
package audit

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Anyone who reaches a port can cause refusals, so their rate is limited.
const refusalsPerSecond, refusalBurstCount = 10, 100

// Log writes records with the message "audit", whatever the logger's level. It is safe for concurrent use.
type Log struct {
	handler         slog.Handler
	limiter         *rate.Limiter
	suppressedCount atomic.Int64
}

// NewLog returns a Log that writes to logger.
func NewLog(logger *slog.Logger) *Log {
	return &Log{handler: logger.Handler(), limiter: rate.NewLimiter(refusalsPerSecond, refusalBurstCount)}
}

// RecordAction writes one record. attributes are as for slog.Logger.Info.
func (l *Log) RecordAction(event string, attributes ...any) {
	record := slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	record.Add("event", event)
	record.Add(attributes...)
	_ = l.handler.Handle(context.Background(), record) // A failure of the log cannot be logged.
}

// RecordRefusal is RecordAction with a rate limit. The number of omitted records follows within a second.
func (l *Log) RecordRefusal(event string, attributes ...any) {
	if l.limiter.Allow() {
		l.RecordAction(event, attributes...)
	} else if l.suppressedCount.Add(1) == 1 {
		time.AfterFunc(time.Second, func() { l.RecordAction("refusals_suppressed", "count", l.suppressedCount.Swap(0)) })
	}
}
