package backupjob

import (
	"cmp"
	"maps"
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backuprepository"
	"sunkv/internal/control/operation"
)

// A manifest names a region and not its URL, so no retention or restriction reaches the layers at a former URL.

// requireSameRegionURLs returns ErrConflict if request changes the URL of a region's destination without a confirmation, or while
// the former one is still in use. base is the newest backup in the main destination, or nil. isSchedule reports that request replaces the schedule.
func (l *Ledger) requireSameRegionURLs(request *adminapi.BackupRequest, base *backuprepository.Summary, isSchedule bool) error {
	jobs := slices.Clone(l.Jobs)
	if l.Schedule != nil && !isSchedule {
		jobs = append(jobs, l.Schedule)
	}
	for _, region := range slices.Sorted(maps.Keys(request.RegionDestinations)) {
		urlHash, former := backuprepository.HashLocation(request.RegionDestinations[region]), ""
		if slices.ContainsFunc(base.GetRegionUrls(), func(saved *backuprepository.RegionURL) bool { return saved.Region == region && saved.Hash != urlHash }) {
			former = "the one of the backup " + base.Id
		}
		// The ledger also has the backups that have written no summary, and those from before version 7.
		for _, job := range jobs {
			switch location := job.findRegionURL(request.Destination, region); {
			case location == "" || backuprepository.HashLocation(location) == urlHash:
			case job == l.Schedule:
				return operation.NewError(operation.ErrConflict, "the schedule has the URL %s for the region %s: pass the same, or change the schedule with --every", location, region)
			case job.isRunning():
				return operation.NewError(operation.ErrConflict, "the backup %s is running with the URL %s for the region %s: wait for it or cancel it, after sunkv backup unschedule if it is scheduled",
					job.Id, location, region)
			case job.MarkerKey != "" && job.Id >= base.GetId() && !slices.Contains(job.UnavailableRegions, region):
				former = location
			}
		}
		if former != "" && !slices.Contains(request.ConfirmedURLRegions, region) {
			return operation.NewError(operation.ErrConflict, "the URL of the region %s has changed from %s, where no retention or restriction would reach its restricted layers: "+
				"move them to the new URL or delete them, and then pass --confirm-url-change %[1]s", region, former)
		}
	}
	return nil
}

// findRegionURL returns the destination of region if j is a backup to mainURL, or else "".
func (j *Job) findRegionURL(mainURL, region string) string {
	request := j.decodeRequest()
	if request.Kind != adminapi.BackupJobBackup || backuprepository.HashLocation(request.Destination) != backuprepository.HashLocation(mainURL) {
		return ""
	}
	return request.RegionDestinations[region]
}

// updateRegionURLs changes the job's Summary.RegionUrls from those of its base to its own. An unavailable destination gets no layer.
func (c *coordinator) updateRegionURLs() {
	urls := c.job.Summary.RegionUrls
	for region, location := range c.request.RegionDestinations {
		current := &backuprepository.RegionURL{Region: region, Hash: backuprepository.HashLocation(location)}
		isAvailable := !slices.Contains(c.job.UnavailableRegions, region)
		urls = slices.DeleteFunc(urls, func(saved *backuprepository.RegionURL) bool {
			return saved.Region == region && (isAvailable || saved.Hash != current.Hash)
		})
		if isAvailable {
			urls = append(urls, current)
		}
	}
	slices.SortFunc(urls, func(a, b *backuprepository.RegionURL) int { return cmp.Compare(a.Region, b.Region) })
	c.job.Summary.RegionUrls = urls
}
