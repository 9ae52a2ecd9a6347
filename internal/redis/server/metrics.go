package server

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	commands           prometheus.Counter
	refusedConnections prometheus.Counter
	slowSubscribers    prometheus.Counter
	failures           *prometheus.CounterVec
	// unavailableFailures is the series of failures for codeUnavailable.
	unavailableFailures prometheus.Counter
	// readSeconds and writeSeconds leave out reads that the connection's goroutine serves, which take microseconds.
	readSeconds, writeSeconds prometheus.Observer
}

func newMetrics(s *Server) *metrics {
	factory := promauto.With(s.config.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "sunkv_client_connections", Help: "Open client connections."},
		func() float64 { return float64(s.ConnectionCount()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "sunkv_client_buffered_bytes", Help: "Bytes of large commands, pending requests and unsent replies."},
		func() float64 { return float64(s.BufferedBytes()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "sunkv_client_admission_limit_bytes", Help: "Limit on the large and pipelined writes in flight."},
		func() float64 { return float64(s.admission.readLimitBytes()) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "sunkv_pubsub_dropped_messages_total", Help: "Copies of messages discarded at a full queue, or to keep their order."},
		func() float64 { return float64(s.droppedMessageCount.Load() + s.config.PubSub.DroppedCount()) })
	seconds := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "sunkv_client_request_seconds",
		Help:    "Time from receipt to result, of writes and of reads that could not be served at once.",
		Buckets: []float64{0.001, 0.005, 0.01, 0.05, 0.1, 0.2, 0.3, 0.5, 1, 2.5},
	}, []string{"kind"})
	created := &metrics{
		commands: factory.NewCounter(prometheus.CounterOpts{Name: "sunkv_client_commands_total", Help: "Commands received from clients."}),
		refusedConnections: factory.NewCounter(prometheus.CounterOpts{
			Name: "sunkv_client_refused_connections_total", Help: "Connections refused at the connection limit.",
		}),
		slowSubscribers: factory.NewCounter(prometheus.CounterOpts{
			Name: "sunkv_pubsub_slow_subscribers_total", Help: "Subscribers disconnected for unread messages.",
		}),
		failures: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "sunkv_client_failures_total", Help: "Commands that failed in the store, by error code: TRYAGAIN, UNAVAILABLE or UNKNOWN.",
		}, []string{"code"}),
		readSeconds:  seconds.WithLabelValues("read"),
		writeSeconds: seconds.WithLabelValues("write"),
	}
	// A series that first appears with the value 1 has no rate, so an alert would miss the first failure.
	for _, code := range []string{codeTryAgain, codeUnavailable, codeUnknown} {
		created.failures.WithLabelValues(code)
	}
	created.unavailableFailures = created.failures.WithLabelValues(codeUnavailable)
	return created
}
