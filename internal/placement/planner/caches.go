package planner

// A region without a replica can hold its lease in a cache, which serves the shard's working set after a few round trips.

// minMissShare stands for the misses after a cache has been idle or evicted, so that any long visit earns a copy.
const minMissShare = 0.005

// mayDeferCopy reports whether a region without a replica first gets only a cache: its demand is unannounced, and the
// shard is larger than a working set.
func (p *Planner) mayDeferCopy(region int) bool {
	return !p.isRegular(region) && !p.curves[region].isAnnounced && !p.input.Staging.Has(region) &&
		p.estimateMissingBytes(region) > p.tuning.WorkingSetBytes
}

// selectCacheOnlyRegions adds the candidates to p.cacheOnly whose visit has been too short to repay a copy. A visit of
// unknown length is expected to last as long again, so a copy is made once the cache has cost as much.
func (p *Planner) selectCacheOnlyRegions() {
	input := p.input
	for region := range (p.candidates &^ input.Members() &^ p.cacheOnly).All() {
		_, live := p.selectDemand(region)
		if live.RequestCount == 0 || !p.mayDeferCopy(region) {
			continue
		}
		// A session can include long pauses.
		activeHours := min(live.LastRequest.Sub(live.Start).Hours(), float64(live.RequestCount)/(live.ReadsPerHour+live.WritesPerHour))
		remainingHours := activeHours - p.toScenarioDuration(fromSeconds(p.estimateReplicaSeconds(region))).Hours()
		leaderSaving := max(p.estimateLeaderCost(input.Leader)-p.estimateLeaderCost(region), 0)
		if (max(live.MissShare, minMissShare)*p.curves[region].leaseValue[0]+leaderSaving)*remainingHours < p.computeReplicaCost(region) {
			p.cacheOnly = p.cacheOnly.With(region)
		}
	}
}

// estimateLeaderCost returns the present cost per hour if region leads.
func (p *Planner) estimateLeaderCost(region int) float64 {
	p.options = p.options[:0]
	p.addOption(region)
	return p.chooseReaders(&p.options[0], 0)
}

// estimateReplicaSeconds returns the least real time in which a region gets what its replica lacks.
func (p *Planner) estimateReplicaSeconds(region int) float64 {
	byteCount := p.estimateMissingBytes(region)
	return max(p.estimateCopySeconds(region, byteCount), byteCount/maxCopyBytesPerSecond)
}
