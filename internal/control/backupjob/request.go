package backupjob

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/backuprepository"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/objectstore"
	"sunkv/internal/topology"
)

const (
	maxDestinationBytes = 1024
	minMBPerSecond      = 0.1
	// maxSeconds bounds an interval and a retry timeout.
	maxSeconds = 366 * 24 * 3600
)

func decodeRequest(encoded []byte) (*adminapi.BackupRequest, error) {
	request := &adminapi.BackupRequest{}
	return request, json.Unmarshal(encoded, request)
}

func newInvalidError(format string, arguments ...any) error {
	return operation.NewError(operation.ErrInvalid, format, arguments...)
}

// hasOwnTarget reports whether request restores one shard beside a live one, or in its place. It then restores only records.
func hasOwnTarget(request *adminapi.BackupRequest) bool { return request.As != "" || request.Replace }

// normalizeRequest fills in the defaults, and validates the result without a request to a store.
func (s *Service) normalizeRequest(request *adminapi.BackupRequest) (err error) {
	request.MaxMBPerSecond = cmp.Or(request.MaxMBPerSecond, adminapi.DefaultBackupMBPerSecond)
	request.RetrySeconds = cmp.Or(request.RetrySeconds, adminapi.DefaultBackupRetryTimeout.Seconds())
	kinds := []adminapi.BackupJobKind{adminapi.BackupJobBackup, adminapi.BackupJobRestore, adminapi.BackupJobCheck, adminapi.BackupJobCancelRestore}
	switch isBackup := request.Kind == adminapi.BackupJobBackup; {
	case !slices.Contains(kinds, request.Kind):
		return newInvalidError("the kind is %.200q: expected one of %q", request.Kind, kinds)
	case request.MaxMBPerSecond < minMBPerSecond:
		return newInvalidError("the rate limit is %g MB/s: expected at least %g", request.MaxMBPerSecond, minMBPerSecond)
	case request.RetrySeconds < 0 || request.RetrySeconds > maxSeconds:
		return newInvalidError("the retry timeout is %g s: expected 0 to %d", request.RetrySeconds, maxSeconds)
	case request.KeepCount < 0:
		return newInvalidError("the number of backups to keep is %d: expected at least 1, or 0 for all", request.KeepCount)
	case isBackup && (request.BackupID != "" || len(request.ShardNames) > 0 || request.Regions != nil || request.IsPartial):
		return newInvalidError("backup_id, shard_names, regions and partial do not apply to a backup")
	case hasOwnTarget(request) && len(request.ShardNames) != 1:
		return newInvalidError("as and replace need exactly one of shard_names, and got %d", len(request.ShardNames))
	case !isBackup && (request.IsFull || request.KeepCount != 0 || request.IntervalSeconds != 0):
		return newInvalidError("full, keep_count and interval_seconds apply only to a backup")
	case slices.ContainsFunc(request.ConfirmedURLRegions, func(region string) bool { return !isBackup || request.RegionDestinations[region] == "" }):
		return newInvalidError("a changed URL is confirmed for the regions %.200q: expected a backup with a destination for each", request.ConfirmedURLRegions)
	case request.BackupID != "" && !backuprepository.IsID(request.BackupID):
		return newInvalidError("the backup id is %.200q: expected one from sunkv backup list", request.BackupID)
	case len(request.ShardNames) > adminapi.MaxBatchShardCount:
		return newInvalidError("the request names %d shards: expected at most %d", len(request.ShardNames), adminapi.MaxBatchShardCount)
	}
	request.ShardNames = slices.Compact(slices.Sorted(slices.Values(request.ShardNames)))
	if len(request.Regions) > 0 {
		request.Regions, err = operation.NormalizeRegions(s.config.Topology, request.Regions)
	}
	for _, name := range request.ShardNames {
		err = cmp.Or(err, operation.ValidateName(name))
	}
	if hasOwnTarget(request) {
		err = cmp.Or(err, operation.ValidateRenaming(request.ShardNames[0], cmp.Or(request.As, request.ShardNames[0])))
	}
	return cmp.Or(err, s.validateDestinations(request))
}

func (s *Service) validateDestinations(request *adminapi.BackupRequest) error {
	regions := s.config.Topology.Regions()
	for region := range request.RegionDestinations {
		// A restore can read the destination of a region that only the original cluster had. A backup moves layers out of a removed one.
		isRemoved := slices.ContainsFunc(s.config.Membership.ListLostNodes(), func(node topology.Node) bool { return node.Region == region })
		if region == "" || request.Kind == adminapi.BackupJobBackup && !slices.Contains(regions, region) && !isRemoved {
			return newInvalidError("a destination has the unknown region %.200q: expected one of %s", region, strings.Join(regions, ", "))
		}
	}
	for _, location := range listDestinations(request) {
		if len(location) > maxDestinationBytes {
			return newInvalidError("a destination has %d bytes: expected at most %d", len(location), maxDestinationBytes)
		}
		if _, err := backuprepository.Open(location, backuprepository.Cipher{}); err != nil {
			return err
		}
	}
	return nil
}

// listDestinations returns the URLs by region, with the main one under "".
func listDestinations(request *adminapi.BackupRequest) map[string]string {
	locations := map[string]string{"": request.Destination}
	maps.Copy(locations, request.RegionDestinations)
	return locations
}

// openRepository opens the destination of region, or the main one if that is empty.
func openRepository(request *adminapi.BackupRequest, region, fingerprint string) (*backuprepository.Repository, error) {
	location, exists := listDestinations(request)[region]
	if !exists {
		return nil, newInvalidError("it was saved to the destination of the region %s: pass that with --region-destination %s=URL", region, region)
	}
	cipher, err := backuprepository.LoadCipher(fingerprint)
	if err != nil {
		return nil, err
	}
	return backuprepository.Open(location, cipher)
}

// createJob validates request, and checks its main destination.
func (s *Service) createJob(ctx context.Context, request adminapi.BackupRequest) (*Job, error) {
	if err := s.normalizeRequest(&request); err != nil {
		return nil, err
	}
	repository, err := openRepository(&request, "", "")
	if err != nil {
		return nil, err
	}
	job := &Job{Token: rand.Uint64(), Summary: &backuprepository.Summary{}}
	err = (&backoff{}).retry(ctx, func() (err error) {
		if request.Kind == adminapi.BackupJobBackup {
			err = s.prepareTemplate(ctx, repository, &request, job)
		} else if job.Summary, err = selectBackup(ctx, repository, &request); err == nil {
			_, err = backuprepository.LoadCipher(job.Summary.Fingerprint)
		}
		if err == nil && request.Kind == adminapi.BackupJobRestore && request.Replace {
			var target adminapi.ReplacementTarget
			target, err = s.newOperator(ctx).ReadReplacementTarget(cmp.Or(request.As, request.ShardNames[0]))
			job.Target = &ReplacementTarget{ShardId: target.ShardID, DroppedIncomingId: target.DroppedIncomingID}
		}
		if err == nil && s.needsMemories(&request) {
			job.Memories, err = s.queryVoterMemories(ctx)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	request.ConfirmedURLRegions = nil // It applies only to this command.
	job.Request, err = json.Marshal(request)
	return job, err
}

// prepareTemplate records in the backup job what the operator's request is based on.
func (s *Service) prepareTemplate(ctx context.Context, repository *backuprepository.Repository, request *adminapi.BackupRequest, job *Job) (err error) {
	if job.Summary.Fingerprint, err = backuprepository.LoadFingerprint(); err != nil {
		return err
	}
	base, err := s.findBase(ctx, repository, job.Summary.Fingerprint)
	if job.KnownBackupId = base.GetId(); err == nil {
		job.NoticeSequence, err = s.readLastNoticeSequence(ctx)
		job.HasNoticeSequence = true
	}
	if err != nil || len(request.RegionDestinations) == 0 {
		return err
	}
	ledger, _, err := s.readLedger(ctx)
	if err != nil {
		return err
	}
	return ledger.requireSameRegionURLs(request, base, request.IntervalSeconds != 0)
}

// findBase returns the newest readable backup of repository, or nil. It fails unless this cluster may add another.
func (s *Service) findBase(ctx context.Context, repository *backuprepository.Repository, fingerprint string) (*backuprepository.Summary, error) {
	clusterID, _, err := s.describeCluster(ctx)
	if err != nil {
		return nil, err
	}
	ids, err := repository.ListIDs(ctx)
	for _, id := range ids {
		switch base, err := repository.ReadSummary(ctx, id); {
		case errors.Is(err, backupfile.ErrDamaged):
		case err != nil:
			return nil, err
		case base.ClusterId != clusterID:
			return nil, operation.NewError(operation.ErrConflict, "the destination has the backup %s of another cluster: choose another prefix", id)
		case base.Fingerprint != "" && fingerprint == "":
			return nil, operation.NewError(operation.ErrConflict, "the destination's backup %s is encrypted, and this one would not be: set %s on all nodes, or choose another prefix",
				id, backuprepository.KeyFileVariable)
		default:
			return base, nil
		}
	}
	return nil, err
}

// describeCluster returns the cluster's id and the number of its catalog's record shards.
func (s *Service) describeCluster(ctx context.Context) (clusterID uint64, partitionCount int, err error) {
	description, err := operation.Await(s.newCaller(ctx), func(done func([2]uint64, error)) {
		done([2]uint64{s.config.Membership.ClusterID(), uint64(len(s.config.Membership.SystemShards()))}, nil)
	})
	if err == nil && description[0] == 0 {
		err = errors.New("the node has not joined a cluster yet")
	}
	return description[0], int(description[1]) - 1, err
}

// Start stores the job of request, which the cluster then runs. It returns the running job instead if that reads the same
// backup with the same request.
func (s *Service) Start(ctx context.Context, request adminapi.BackupRequest) (started adminapi.BackupJob, err error) {
	if request.IntervalSeconds != 0 {
		return started, newInvalidError("interval_seconds applies only to a schedule")
	}
	template, err := s.createJob(ctx, request)
	if err != nil {
		return started, err
	}
	err = s.updateLedger(ctx, func(ledger *Ledger) error {
		job, running := ledger.findJob(func(job *Job) bool { return job.Token == template.Token }), ledger.findBlockingJob(template.exclusionClass(), s.readTimeMs())
		switch {
		case job != nil:
		case ledger.findJob(func(job *Job) bool { return job.isRunning() && slices.Contains(job.ExpiredIds, template.Summary.Id) }) != nil:
			return operation.NewError(operation.ErrConflict, "the backup %s has expired, and --keep is deleting it", template.Summary.Id)
		case running == nil:
			job = ledger.addJob(template, s.readTimeMs())
		case slices.Equal(running.Request, template.Request) && running.Summary.Id == template.Summary.Id:
			job = running
		case request.Kind == adminapi.BackupJobCancelRestore && hasSameTargets(running, template):
			running.end(s.readTimeMs(), errCanceled)
			job = ledger.addJob(template, s.readTimeMs())
		default:
			return operation.NewError(operation.ErrConflict, "the %s %s is running: see sunkv backup status, or end it with sunkv backup cancel %[2]s", running.decodeRequest().Kind, running.Id)
		}
		started = job.describe()
		return nil
	})
	if err == nil && request.Kind != adminapi.BackupJobBackup {
		if repository, clusterID := s.openForLease(ctx, &request, template.Summary); repository != nil {
			_ = repository.RenewLease(ctx, template.Summary.Id, clusterID, s.readTimeMs()) // The coordinator repeats it, and logs a failure.
		}
		err = s.cancelIfExpired(ctx, started)
	}
	return started, err
}

// cancelIfExpired cancels job if retention has deleted its backup between the selection and the insertion into the ledger.
func (s *Service) cancelIfExpired(ctx context.Context, job adminapi.BackupJob) error {
	repository, err := backuprepository.Open(job.Destination, backuprepository.Cipher{})
	if err != nil {
		return err
	}
	// The job itself reports any other error.
	if _, err = repository.ReadSummary(ctx, job.BackupID); !errors.Is(err, objectstore.ErrNotFound) {
		return nil
	}
	_, cancelErr := s.Cancel(ctx, job.ID)
	return errors.Join(err, cancelErr)
}

func hasSameTargets(a, b *Job) bool {
	first, second := a.decodeRequest(), b.decodeRequest()
	return a.Summary.Id == b.Summary.Id && slices.Equal(first.ShardNames, second.ShardNames) && first.As == second.As && first.Replace == second.Replace
}

var errCanceled = errors.New("it was canceled")

// Cancel ends the job with jobID, or else the running backup.
func (s *Service) Cancel(ctx context.Context, jobID string) (canceled adminapi.BackupJob, err error) {
	err = s.updateLedger(ctx, func(ledger *Ledger) error {
		job := cmp.Or(ledger.findBlockingJob(adminapi.BackupJobBackup, s.readTimeMs()), ledger.findRunningJob(adminapi.BackupJobBackup))
		if jobID != "" {
			job = ledger.findJob(func(job *Job) bool { return job.Id == jobID })
		}
		if job.isRunning() {
			job.end(s.readTimeMs(), errCanceled)
		} else if job.GetError() != errCanceled.Error() {
			return operation.NewError(operation.ErrConflict, "no %s is running", cmp.Or(formatJobName(jobID), "backup"))
		}
		jobID, canceled = job.Id, job.describe()
		return nil
	})
	return canceled, err
}

func formatJobName(jobID string) string {
	if jobID == "" {
		return ""
	}
	return fmt.Sprintf("job %.200q", jobID)
}

// Schedule replaces the schedule. Its first backup starts at once, or after the running one.
func (s *Service) Schedule(ctx context.Context, request adminapi.BackupRequest) error {
	if request.IntervalSeconds < time.Second.Seconds() || request.IntervalSeconds > maxSeconds {
		return newInvalidError("the interval is %g s: expected 1 to %d", request.IntervalSeconds, maxSeconds)
	}
	template, err := s.createJob(ctx, request)
	if err != nil {
		return err
	}
	return s.updateLedger(ctx, func(ledger *Ledger) error {
		if ledger.Schedule.GetToken() != template.Token {
			template.StartMs = s.readTimeMs()
			ledger.Schedule, ledger.NextStartMs, ledger.NextRetentionMs, ledger.ScheduleWarning = template, template.StartMs, 0, ""
		}
		return nil
	})
}

// Unschedule deletes the schedule, if there is one. A running backup continues.
func (s *Service) Unschedule(ctx context.Context) error {
	return s.updateLedger(ctx, func(ledger *Ledger) error {
		ledger.Schedule, ledger.NextStartMs, ledger.ScheduleWarning = nil, 0, ""
		return nil
	})
}
