package pubsub

import (
	"slices"

	"sunkv/internal/platform/mono"
)

const (
	// maxPagedResultBytes is the size of registrations beyond which queryPages stops, since a Message carries the patterns that it matches.
	maxPagedResultBytes = maxStreamBytes / 2
	// continuationKind marks the Messages for the remaining patterns. No topic has it, so the channel's subscribers get only the first.
	continuationKind Kind = 3
)

// queryPages is runQuery for consecutive pages, whose registrations it adds to earlier. Its result has no pattern from nextPattern on.
func (q *querier) queryPages(request *Query, deadline mono.Time, earlier []*Registration, done queryCallback) {
	q.runQuery(request, deadline, func(page []*Registration, nextPattern string, err error) {
		isFirstPage := len(request.FirstPattern) == 0
		if err != nil || isFirstPage && nextPattern == "" {
			done(page, "", err)
			return
		}
		// Each page repeats the channel's registrations, and the next one repeats the patterns from nextPattern on.
		found := append(earlier, slices.DeleteFunc(page, func(registration *Registration) bool {
			if registration.Kind != Kind_KIND_PATTERN {
				return !isFirstPage
			}
			return nextPattern != "" && chooseEarlierPattern(string(registration.Name), nextPattern) == nextPattern
		})...)
		byteCount := 0
		for _, registration := range found {
			byteCount += topicWork + len(registration.Name)
		}
		switch {
		case nextPattern == "" || byteCount > maxPagedResultBytes:
			slices.SortFunc(found, compareRegistrations)
			done(found, nextPattern, nil)
		case q.Loop.Now() >= deadline:
			done(nil, "", errOverloaded)
		default:
			next := request.CloneVT()
			next.FirstPattern, next.IsRetry = []byte(nextPattern), false
			q.queryPages(next, deadline, found, done)
		}
	})
}
