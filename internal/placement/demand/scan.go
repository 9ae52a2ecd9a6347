package demand

// maxScanWork bounds the records and hints that one step of a scan visits.
const maxScanWork = 1024

// scanRecords runs one step of a scan. It visits records in order of name from *cursor on, and advances *cursor.
func (s *Service) scanRecords(cursor *string, visit func(*record) (hintCount int)) (hasMoreRecords bool) {
	work := 0
	s.recordNames.AscendGreaterOrEqual(*cursor, func(name string) bool {
		if *cursor, hasMoreRecords = name, work >= maxScanWork; !hasMoreRecords {
			work += 1 + visit(s.records[name])
		}
		return !hasMoreRecords
	})
	return hasMoreRecords
}

func (s *Service) rescheduleRecords() (hasMoreRecords bool) {
	return s.scanRecords(&s.rescheduleCursor, func(r *record) int {
		s.updates.Add(r, 0)
		return 0
	})
}
