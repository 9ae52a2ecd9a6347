// Package scenario reads, writes and generates the directories that describe a deployment and its demand.
package scenario

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Config is the content of scenario.json. Its times are on the scenario's clock.
type Config struct {
	Name    string   `json:"name"`
	Seed    int64    `json:"seed"`
	Regions []string `json:"regions"`
	// RTTMillis holds the round trip of each pair of Regions, by index.
	RTTMillis      [][]float64 `json:"rtt_ms"`
	LinkMbitS      float64     `json:"link_mbit_s"`
	NodesPerRegion int         `json:"nodes_per_region"`
	// DaySeconds is the real duration of one scenario day.
	DaySeconds       float64   `json:"day_seconds"`
	ReplayStart      time.Time `json:"replay_start"`
	MeasureStart     time.Time `json:"measure_start"`
	ReplayEnd        time.Time `json:"replay_end"`
	ValueBytes       int       `json:"value_bytes"`
	KeyZipf          float64   `json:"key_zipf"`
	StreamReadShare  float64   `json:"stream_read_share"`
	StreamWriteShare float64   `json:"stream_write_share"`
}

// RoundTrip returns the round trip between two of Regions.
func (c *Config) RoundTrip(from, to string) time.Duration {
	return time.Duration(c.RTTMillis[slices.Index(c.Regions, from)][slices.Index(c.Regions, to)] * float64(time.Millisecond))
}

// ToRealOffset returns the real time from the start of the replay until the scenario's clock reads scenarioTime.
func (c *Config) ToRealOffset(scenarioTime time.Time) time.Duration {
	return time.Duration(float64(scenarioTime.Sub(c.ReplayStart)) * c.DaySeconds / (24 * time.Hour).Seconds())
}

// Validate reports every invalid field.
func (c *Config) Validate() error {
	var problems []error
	require := func(isValid bool, field string, value any, expected string) {
		if !isValid {
			problems = append(problems, fmt.Errorf("%s is %v: expected %s", field, value, expected))
		}
	}
	distinctRegions := slices.Compact(slices.Sorted(slices.Values(c.Regions)))
	require(len(c.Regions) >= 3 && len(distinctRegions) == len(c.Regions), "regions", c.Regions, "at least 3 names, each once")
	for _, region := range c.Regions {
		require(region != "" && !strings.ContainsAny(region, `/\`), "a region", fmt.Sprintf("%q", region), "a name without a slash")
	}
	require(isRoundTripMatrix(c.RTTMillis, len(c.Regions)), "rtt_ms", c.RTTMillis, "a row and a column per region, with values from 0 to 60000")
	require(c.LinkMbitS >= 0, "link_mbit_s", c.LinkMbitS, "0 or more")
	require(c.NodesPerRegion >= 1, "nodes_per_region", c.NodesPerRegion, "1 or more")
	require(c.DaySeconds > 0, "day_seconds", c.DaySeconds, "more than 0")
	require(!c.ReplayStart.IsZero(), "replay_start", "missing", "an RFC 3339 time")
	require(!c.MeasureStart.Before(c.ReplayStart), "measure_start", c.MeasureStart, "replay_start or later")
	require(c.ReplayEnd.After(c.MeasureStart), "replay_end", c.ReplayEnd, "a time after measure_start")
	require(c.ValueBytes >= 1, "value_bytes", c.ValueBytes, "1 or more")
	require(c.KeyZipf >= 0, "key_zipf", c.KeyZipf, "0 or more")
	require(c.StreamReadShare >= 0 && c.StreamReadShare <= 1, "stream_read_share", c.StreamReadShare, "0 to 1")
	require(c.StreamWriteShare >= 0 && c.StreamWriteShare <= 1, "stream_write_share", c.StreamWriteShare, "0 to 1")
	return errors.Join(problems...)
}

func isRoundTripMatrix(matrix [][]float64, size int) bool {
	return len(matrix) == size && !slices.ContainsFunc(matrix, func(row []float64) bool {
		return len(row) != size || slices.Min(row) < 0 || slices.Max(row) > 60_000
	})
}
