package kv

// PartialReader is implemented by a Reader of a cache, which lacks some records, and by one that fills a cache.
type PartialReader interface {
	// RequireRange accesses the records in [lower, upper). A read with the status ReadEmpty calls it for the range in which it
	// awaits a record, so that the cache can answer the read once that record exists.
	RequireRange(lower, upper []byte)
}
