package backupjob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backuprepository"
	"sunkv/internal/control/operation"
	"sunkv/internal/placement/demand"
	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/platform/objectstore"
	"sunkv/internal/topology"
)

const (
	// maxHintCount is the limit of one import. A backup has the earliest hints.
	maxHintCount     = 1 << 21
	hintQueryTimeout = 10 * time.Second
)

// saveClusterData sets the summary's ClusterDataKey.
func (c *coordinator) saveClusterData(ctx context.Context, repository *backuprepository.Repository) error {
	hints, err := operation.Await(c.newCaller(ctx), func(done func(adminapi.Hints, error)) {
		c.config.Demand.QueryHints(&demand.HintQuery{MaxListedCount: maxHintCount}, "", hintQueryTimeout, func(hints adminapi.Hints) { done(hints, nil) })
	})
	if err != nil {
		return err
	}
	data := &backuprepository.ClusterData{}
	for _, hint := range hints.Hints {
		data.Hints = append(data.Hints, &backuprepository.Hint{
			Shard: []byte(hint.Shard), Region: hint.Region, Start: hint.Start.Unix(), End: hint.End.Unix(), ReadsPerHour: hint.ReadsPerHour,
			Node: c.findHintOwner(hint.Shard, hint.Region),
		})
	}
	for _, user := range c.config.Membership.ListUsers() {
		data.Users = append(data.Users, &backuprepository.User{Name: []byte(user.Name), Rules: []byte(user.Rules)})
	}
	if len(hints.UnreachableNodes) > 0 {
		data.Hints = append(c.readEarlierHints(ctx, repository, hints.UnreachableNodes), data.Hints...)
		c.addWarning("the nodes %q did not answer, so only their hints from the previous backup are saved", hints.UnreachableNodes)
	}
	if hints.TotalCount > len(hints.Hints) {
		c.addWarning("the backup has only the earliest %d of %d hints", len(hints.Hints), hints.TotalCount)
	}
	summary := c.job.Summary
	summary.ClusterDataKey = backuprepository.NewKey(backuprepository.FormatClusterDirectory(summary.Namespace), c.job.Id, "cluster")
	return newBackoff(c.request).retry(ctx, func() error { return repository.WriteMessage(ctx, summary.ClusterDataKey, data) })
}

// readEarlierHints returns the hints of the base that belong to the nodes with nodeNames, or none if that is unreadable.
func (c *coordinator) readEarlierHints(ctx context.Context, repository *backuprepository.Repository, nodeNames []string) []*backuprepository.Hint {
	earlier, key := &backuprepository.ClusterData{}, c.job.Summary.ClusterDataKey
	if key == "" || newBackoff(c.request).retry(ctx, func() error { return repository.ReadMessage(ctx, key, earlier) }) != nil {
		return nil
	}
	return slices.DeleteFunc(earlier.Hints, func(hint *backuprepository.Hint) bool {
		// A lost node owns no slot, so the present owner is only the fallback.
		hint.Node = cmp.Or(hint.Node, c.findHintOwner(string(hint.Shard), hint.Region))
		return !slices.Contains(nodeNames, hint.Node)
	})
}

func (c *coordinator) findHintOwner(shardName, region string) (nodeName string) {
	owner, _ := c.config.Topology.Node(c.config.Topology.SlotOwner(region, topology.ComputeSlot(shardName)))
	return owner.Name
}

func (c *coordinator) readClusterData(ctx context.Context) (*backuprepository.ClusterData, error) {
	data := &backuprepository.ClusterData{}
	repository, err := openRepository(c.request, "", c.job.Summary.Fingerprint)
	if err == nil {
		err = newBackoff(c.request).retry(ctx, func() error { return repository.ReadMessage(ctx, c.job.Summary.ClusterDataKey, data) })
	}
	return data, err
}

// dispatchClusterData runs processClusterData on this node, or on another after a configuration error, such as a missing key.
func (c *coordinator) dispatchClusterData(ctx context.Context) error {
	err := c.processClusterData(ctx)
	if !errors.Is(err, objectstore.ErrConfiguration) {
		return err
	}
	task := c.createTask(0)
	task.ClusterDataKey, task.HasRestoredUsers = c.job.Summary.ClusterDataKey, c.job.HasRestoredUsers
	result, err := c.dispatchPartition(ctx, task, func(*TaskResult) {})
	for _, warning := range result.GetWarnings() {
		c.addWarning("%s", warning)
	}
	return err
}

// runClusterDataTask runs the task of dispatchClusterData.
func (e *execution) runClusterDataTask(ctx context.Context) error {
	ledger, err := e.requireRunningJob(ctx)
	if err != nil {
		return err
	}
	clusterID := ledger.findJob(func(job *Job) bool { return job.Id == e.task.JobId }).Summary.ClusterId
	delegate := &coordinator{Service: e.Service, request: e.request, job: &Job{
		Phase: e.task.Phase, HasRestoredUsers: e.task.HasRestoredUsers,
		Summary: &backuprepository.Summary{ClusterId: clusterID, Fingerprint: e.task.Fingerprint, ClusterDataKey: e.task.ClusterDataKey},
	}}
	err = delegate.processClusterData(ctx)
	e.recordWarnings(delegate.job.Warnings...)
	return err
}

// processClusterData runs the step of the job's phase that reads the ClusterData.
func (c *coordinator) processClusterData(ctx context.Context) error {
	if c.job.Phase == Job_PHASE_RESERVE {
		return c.restoreUsersEarly(ctx)
	}
	return c.restoreClusterData(ctx)
}

// restoreUsersEarly lets the saved users log in as soon as clients may be admitted.
func (c *coordinator) restoreUsersEarly(ctx context.Context) error {
	if len(c.request.ShardNames) > 0 {
		return nil
	}
	data, err := c.readClusterData(ctx)
	if err != nil || len(data.Users) == 0 {
		return err
	}
	return newBackoff(c.request).retry(ctx, func() error { return c.restoreUsers(ctx, data.Users) })
}

// restoreClusterData verifies the ClusterData, and restores it unless the job is a check.
func (c *coordinator) restoreClusterData(ctx context.Context) error {
	data, err := c.readClusterData(ctx)
	if err != nil {
		return fmt.Errorf("all shards were processed, but not the hints and users: %w", err)
	}
	if c.request.Kind == adminapi.BackupJobCheck {
		return nil
	}
	if err := c.restoreHints(ctx, data.Hints); err != nil {
		c.addWarning("not all hints are restored: %v", err)
	}
	if len(c.request.ShardNames) > 0 || len(data.Users) == 0 || c.job.HasRestoredUsers {
		return nil
	}
	if err := newBackoff(c.request).retry(ctx, func() error { return c.restoreUsers(ctx, data.Users) }); err != nil {
		return fmt.Errorf("all shards were processed, but not the users: %w", err)
	}
	return nil
}

// restoreUsers changes only a cluster without users, and none that has had the saved ones, because an operator may have
// deleted one on purpose.
func (c *coordinator) restoreUsers(ctx context.Context, saved []*backuprepository.User) error {
	ledger, _, err := c.readLedger(ctx)
	if err != nil {
		return err
	}
	hasHadUsers := ledger.HasRestoredUsers || c.config.Membership.ClusterID() == c.job.Summary.ClusterId
	if err := c.newCaller(ctx).RunStep(func(done func(error)) {
		c.config.Membership.CommitUsers(func(rulesByName map[string]string) error {
			if len(rulesByName) == 0 && (!hasHadUsers || c.config.Membership.UsersVersion() == 0) {
				for _, user := range saved {
					rulesByName[string(user.Name)] = string(user.Rules)
				}
			}
			return nil
		}, done)
	}); err != nil {
		return err
	}
	current := c.config.Membership.ListUsers()
	missing := slices.DeleteFunc(slices.Clone(saved), func(user *backuprepository.User) bool {
		return slices.ContainsFunc(current, func(other topology.User) bool { return other.Name == string(user.Name) })
	})
	if len(missing) < len(saved) {
		if err := c.updateLedger(ctx, func(ledger *Ledger) error { ledger.HasRestoredUsers = true; return nil }); err != nil {
			return err
		}
	}
	for _, user := range missing {
		c.addWarning("the user %q is not restored, because the cluster has other users, or has deleted it", user.Name)
	}
	return nil
}

// inferRestoredUsers sets HasRestoredUsers, which a ledger of version 5 lacks, in a cluster that has changed its users.
// It does so if a restore of all shards has ended without an error, or if the ledger may have evicted such a job.
func (l *Ledger) inferRestoredUsers() {
	ended := slices.DeleteFunc(slices.Clone(l.Jobs), (*Job).isRunning)
	l.HasRestoredUsers = l.HasRestoredUsers || len(l.Jobs) > maxEndedJobCount || slices.ContainsFunc(ended, func(job *Job) bool {
		request := job.decodeRequest()
		return request.Kind == adminapi.BackupJobRestore && len(request.ShardNames) == 0 && job.Error == ""
	})
}

// restoreHints imports the pending hints of the selected shards, in the regions that this cluster has.
func (c *coordinator) restoreHints(ctx context.Context, saved []*backuprepository.Hint) error {
	var hints []demandcsv.Hint
	regions := c.config.Topology.Regions()
	for _, hint := range saved {
		if name := string(hint.Shard); slices.Contains(regions, hint.Region) && (len(c.request.ShardNames) == 0 || slices.Contains(c.request.ShardNames, name)) {
			hints = append(hints, demandcsv.Hint{Shard: name, Region: hint.Region, Start: time.Unix(hint.Start, 0), End: time.Unix(hint.End, 0), ReadsPerHour: hint.ReadsPerHour})
		}
	}
	parts, err := demand.GroupHints(hints, topology.Clock{Topology: c.config.Topology, ClusterTime: c.config.ReadClusterTime}.Now())
	for _, part := range parts {
		// An owner that is down would delay the job's end by the whole retry timeout.
		err = errors.Join(err, (&backoff{}).retry(ctx, func() error { return c.importHints(ctx, part) }))
	}
	return err
}

func (c *coordinator) importHints(ctx context.Context, hints []demandcsv.Hint) error {
	rows := demand.NewImport(c.config.Topology)
	for _, hint := range hints {
		rows.AddHint(hint)
	}
	if err := c.newCaller(ctx).RunStep(func(done func(error)) { c.config.Demand.Distribute(rows, done) }); err != nil {
		return err
	}
	if rows.Result.RefusedCount > 0 {
		return permanentError{errors.New(rows.Result.Refusal)}
	}
	return nil
}
