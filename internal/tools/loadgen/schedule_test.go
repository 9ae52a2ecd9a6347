package loadgen

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowRequestPostponesNoDueTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3500*time.Millisecond)
		defer cancel()
		var lagsMs []int64
		for index, due := range PaceRequests(ctx, time.Now(), NewFixedSchedule(time.Second, 10)) {
			if lagsMs = append(lagsMs, time.Since(due).Milliseconds()); index == 0 {
				time.Sleep(2500 * time.Millisecond)
			}
		}
		if expected := []int64{0, 1500, 500, 0}; !slices.Equal(lagsMs, expected) {
			t.Errorf("the requests were late by %v ms, expected %v", lagsMs, expected)
		}
	})
}

func TestPoissonScheduleHasItsRate(t *testing.T) {
	for _, rate := range []float64{0, 10_000} {
		requestCount := 0.0
		for offset := range NewPoissonSchedule(rate, rand.New(rand.NewPCG(1, 2))) {
			if offset >= time.Second {
				break
			}
			requestCount++
		}
		if math.Abs(requestCount-rate) > 0.04*rate {
			t.Errorf("%v requests are due in one second, expected about %v", requestCount, rate)
		}
	}
}
