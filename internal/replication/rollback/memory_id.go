package rollback

// MemoryID returns a random number that changes at each cold boot. While it is unchanged, this node's disk was not rolled back.
func (d *Detector) MemoryID() uint64 { return d.continuity.MemoryId }
