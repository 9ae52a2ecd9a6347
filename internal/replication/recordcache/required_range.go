package recordcache

func continueScan(_, _ []byte) bool { return true }

// RequireRange implements kv.PartialReader.
func (r *Reader) RequireRange(lower, upper []byte) { r.Scan(lower, upper, false, continueScan) }

// RequireRange implements kv.PartialReader.
func (r *Recorder) RequireRange(lower, upper []byte) { r.Scan(lower, upper, false, continueScan) }
