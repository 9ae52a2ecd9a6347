package processcluster

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"sunkv/internal/adminapi"
)

// Metrics holds the Prometheus series of one node. A name without labels stands for the sum of its series, and
// NAME/VALUE for the sum of those whose first label has that value.
type Metrics map[string]float64

// ReadMetrics also returns the Unix time as the series "time". With collectGarbage, the node collects first.
func ReadMetrics(ctx context.Context, admin *adminapi.Client, collectGarbage bool) (Metrics, error) {
	paths := []string{"/metrics"}
	if collectGarbage {
		paths = []string{"/debug/pprof/heap?gc=1", "/metrics"}
	}
	var body []byte
	for _, path := range paths {
		stream, err := admin.Stream(ctx, http.MethodGet, path, "", nil)
		if err == nil {
			body, err = io.ReadAll(stream)
			stream.Close()
		}
		if err != nil {
			return nil, err
		}
	}
	sums := Metrics{"time": float64(time.Now().UnixMilli()) / 1000}
	for line := range strings.Lines(string(body)) {
		series, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			name, labels, _ := strings.Cut(series, "{")
			sums[name] += value
			if parts := strings.Split(labels, `"`); len(parts) > 1 {
				sums[name+"/"+parts[1]] += value
			}
		}
	}
	return sums, nil
}
