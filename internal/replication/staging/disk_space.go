package staging

// These multiples of the disk's reserve must remain after a transfer. Optional copies stop well before clients' writes
// are refused. A member may use part of the reserve, since it gets deletions only by catching up.
const (
	catchUpReserveFactor  = 0.5
	requiredReserveFactor = 1
	optionalReserveFactor = 1.25
)

// hasDiskSpace reports whether the rest of t fits on the disk.
func (s *Service) hasDiskSpace(t *transfer) bool {
	reserveFactor := optionalReserveFactor
	if t.catchUp != nil {
		reserveFactor = catchUpReserveFactor
	} else if t.isExemptFromQuota() {
		reserveFactor = requiredReserveFactor
	}
	return int64(t.estimateRemainingBytes()) <= s.config.DiskSpace.ComputeHeadroom(reserveFactor)
}

// computeDiskDeficit returns the bytes of unrequested copies that must go to free disk space. It can be negative.
func (s *Service) computeDiskDeficit() float64 {
	return -float64(s.config.DiskSpace.ComputeHeadroom(optionalReserveFactor))
}

// CountOversizedCopies returns the number of required transfers that wait for disk space.
func (s *Service) CountOversizedCopies() (count int) {
	for _, t := range s.transfers {
		if (t.catchUp != nil || t.request != nil && t.isExemptFromQuota()) && !s.hasDiskSpace(t) {
			count++
		}
	}
	return count
}
