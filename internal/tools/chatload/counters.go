package chatload

import (
	"bufio"
	"context"
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"sunkv/internal/tools/bench"
)

const interRegionPrefix = "inter_region_bytes_"

var reportedSeries = regexp.MustCompile(`^(process_cpu_seconds_total|sunkv_(staged_bytes_total|expired_promises_total|forwarded_requests_total\{type="read"|` +
	`client_request_seconds_count\{kind="read"|read_seconds_count))`)

// findCounterName returns the name under which the report has a series of a node in region, or "".
func findCounterName(series, region string) string {
	if labels, isLink := strings.CutPrefix(series, `sunkv_peer_sent_bytes_total{class="`); isLink && !strings.Contains(labels, strconv.Quote(region)) {
		class, _, _ := strings.Cut(labels, `"`)
		return interRegionPrefix + class
	}
	if reportedSeries.MatchString(series) {
		return series
	}
	return ""
}

// scrapeCounters adds the increase of a node's counters since previous to r.counters. A restart resets them to 0.
func (r *runner) scrapeCounters(scraped bench.Node, previous map[string]float64) {
	ctx, cancel := context.WithTimeout(r.ctx, retryTimeout)
	defer cancel()
	body, err := r.target.NewAdminClient(scraped).Stream(ctx, http.MethodGet, "/metrics", "", nil)
	if err != nil {
		return // A failed node has no counters.
	}
	defer body.Close()
	for lines := bufio.NewScanner(body); lines.Scan() && lines.Err() == nil; {
		series, text, _ := strings.Cut(lines.Text(), " ")
		if name := findCounterName(series, scraped.Region); name != "" {
			value, _ := strconv.ParseFloat(text, 64)
			if last, isKnown := previous[series]; value < last {
				r.addToCounter(name, value)
			} else if isKnown {
				r.addToCounter(name, value-last)
			}
			previous[series] = value
		}
	}
}

func (r *runner) addToCounter(name string, increase float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counters[name] += increase
}
