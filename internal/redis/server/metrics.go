package server

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	commands           prometheus.Counter
	refusedConnections prometheus.Counter
}

func newMetrics(s *Server) *metrics {
	factory := promauto.With(s.config.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "sunkv_client_connections", Help: "Open client connections."},
		func() float64 { return float64(s.ConnectionCount()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "sunkv_client_buffered_bytes", Help: "Bytes of large commands, pending requests and unsent replies."},
		func() float64 { return float64(s.BufferedBytes()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "sunkv_client_admission_limit_bytes", Help: "Limit on the large and pipelined writes in flight."},
		func() float64 { return float64(s.backend.Admission.LimitBytes()) })
	return &metrics{
		commands: factory.NewCounter(prometheus.CounterOpts{Name: "sunkv_client_commands_total", Help: "Commands received from clients."}),
		refusedConnections: factory.NewCounter(prometheus.CounterOpts{
			Name: "sunkv_client_refused_connections_total", Help: "Connections refused at the connection limit.",
		}),
	}
}
