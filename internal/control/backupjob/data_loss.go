package backupjob

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backuprepository"
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/noticelog"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
	"sunkv/internal/version"
)

// After a loss of data, the earlier backups may be the only copy, and the ledger may lack an operator's later commands.

var errLedgerInvalidated = errors.New("a recovery or an accepted loss of the catalog has ended it, because it may have been finished or canceled before: run it again if you still need it")

// updateHistory brings ledger to the present history of the cluster shard.
func (s *Service) updateHistory(ctx context.Context, ledger *Ledger) error {
	leader, err := s.newOperator(ctx).RunBarrier(topology.ClusterShardName)
	if err != nil {
		return err
	}
	if !ledger.HasHistory && s.config.Membership.UsersVersion() != 0 {
		ledger.inferRestoredUsers()
	}
	return ledger.adoptHistory(leader.Config, s.readTimeMs(), func() (uint64, error) { return s.readLastNoticeSequence(ctx) })
}

// adoptHistory is invalidateIfRecovered, and also gives the jobs of version 5 the present notice. A ledger of that version
// has no history, so every recovery so far invalidates it.
func (l *Ledger) adoptHistory(clusterShard *shard.Config, nowMs int64, readSequence func() (uint64, error)) (err error) {
	l.invalidateIfRecovered(clusterShard, nowMs)
	// A cluster without jobs and recoveries stores no ledger.
	l.HasHistory = l.SizeVT() > 0
	for _, job := range append(slices.Clip(l.Jobs), l.Schedule) {
		if job.isRunning() && !job.HasNoticeSequence && job.decodeRequest().KeepCount > 0 && err == nil {
			job.NoticeSequence, err = readSequence()
			job.HasNoticeSequence = true
		}
	}
	return err
}

// invalidateIfRecovered ends the jobs and suspends retention if clusterShard may have lost changes of the ledger.
func (l *Ledger) invalidateIfRecovered(clusterShard *shard.Config, nowMs int64) {
	if l.Incarnation == clusterShard.Incarnation && l.TermEpoch == clusterShard.TermEpoch {
		return
	}
	l.Incarnation, l.TermEpoch = clusterShard.Incarnation, clusterShard.TermEpoch
	for _, job := range l.Jobs {
		if job.isRunning() {
			job.end(nowMs, errLedgerInvalidated)
		}
	}
	const cause = "the catalog has been through a recovery or an accepted loss"
	l.ScheduleWarning = "the schedule may be lost or outdated, because " + cause
	l.suspendRetention(cause)
}

// suspendRetention removes the KeepCount of the schedule, if it has one.
func (l *Ledger) suspendRetention(cause string) {
	if l.Schedule == nil {
		return
	}
	if request := l.Schedule.decodeRequest(); request.KeepCount > 0 {
		l.ScheduleWarning = formatMessage(fmt.Sprintf("--keep %d of the schedule is suspended, because %s", request.KeepCount, cause))
		request.KeepCount = 0
		l.Schedule.Request, _ = json.Marshal(request) // It was decoded from JSON.
	}
}

// reportLoss sets the partition's signs of a loss if saved may lack data of an earlier backup. Without a base, any loss
// or quarantine in its history counts. wasDelayed reports that the job had to wait for the shard.
func (p *partitionBackup) reportLoss(saved *backuprepository.Shard, wasDelayed bool) {
	base := p.basesByID[saved.Header.Origin.ShardId]
	keptVersion := saved.KeptVersion
	if base.GetHeader().GetVersion() <= version.Initial {
		keptVersion = saved.QuarantineVersion // Version 5 does not record whether an operator has caused a quarantine.
	}
	if shard.ComputeTermEpoch(saved.Header.Origin.Term) != shard.ComputeTermEpoch(base.GetHeader().GetOrigin().GetTerm()) || keptVersion > base.GetQuarantineVersion() {
		p.updateResult(func(result *TaskResult) {
			result.HasNewTermEpoch, result.HasAcceptedLoss = true, result.HasAcceptedLoss || wasDelayed
		})
	}
}

// recordLosses acts on the signs of a loss that job has found since its version stored, and keeps those of stored.
func (l *Ledger) recordLosses(job, stored *Job) {
	if job.HasAcceptedLoss && !stored.HasAcceptedLoss {
		l.suspendRetention(acceptedLossCause)
	}
	job.HasAcceptedLoss = job.HasAcceptedLoss || stored.HasAcceptedLoss
	if !job.HasNewTermEpoch || stored.HasNewTermEpoch {
		return
	}
	// The first backup after a command finds the losses that the operator has confirmed with that command.
	isScheduleConfirmed := l.Schedule != nil && job.BaseStartMs != 0 && job.BaseStartMs < l.Schedule.StartMs &&
		job.findStartMs() < l.Schedule.StartMs+l.Schedule.computeIntervalMs()
	if !isScheduleConfirmed {
		l.suspendRetention(acceptedLossCause)
	}
	if job.computeIntervalMs() > 0 && (!isScheduleConfirmed || job.Token != l.Schedule.Token) {
		job.HasAcceptedLoss = true
	}
}

// RecordLoss suspends the retention of the present schedule and of the running backup, because an operator gives up data.
// It waits for at most waitTimeout, and continues in the background while the catalog is unavailable.
func (s *Service) RecordLoss(cause string, waitTimeout time.Duration) {
	lossMs, finished := s.readTimeMs(), make(chan struct{})
	go func() {
		defer close(finished)
		if err := (&backoff{timeout: math.MaxInt64}).retry(s.lifetime, func() error {
			return s.updateLedger(s.lifetime, func(ledger *Ledger) error {
				if ledger.Schedule.GetStartMs() <= lossMs {
					ledger.suspendRetention(cause)
				}
				for _, job := range ledger.Jobs {
					if job.isRunning() && job.exclusionClass() == adminapi.BackupJobBackup && job.findStartMs() <= lossMs {
						job.HasAcceptedLoss = true
					}
				}
				return nil
			})
		}); err != nil && s.lifetime.Err() == nil {
			s.config.Logger.Warn("the retention of backups is not suspended", "cause", cause, "error", err)
		}
	}()
	select {
	case <-finished:
	case <-time.After(waitTimeout):
	}
}

// readLastNoticeSequence returns 0 if there is no notice.
func (s *Service) readLastNoticeSequence(ctx context.Context) (uint64, error) {
	key, err := operation.Await(s.newCaller(ctx), func(done func(string, error)) {
		s.config.Store.GetLastKey(topology.ClusterShardName, operation.ComputeCatalogDeadline(s.config.Loop), done)
	})
	return noticelog.DecodeKey(key), err
}

// hasForcedNotice reports whether a notice after sequence is that of a recovery, a forced drop or a loss in the catalog.
func (s *Service) hasForcedNotice(ctx context.Context, sequence uint64) (bool, error) {
	for key := noticelog.EncodeKey(sequence + 1); key != ""; {
		page, err := operation.Await(s.newCaller(ctx), func(done func(*catalog.Result, error)) {
			s.config.Store.List(topology.ClusterShardName, key, operation.ComputeCatalogDeadline(s.config.Loop), done)
		})
		if err != nil {
			return false, err
		}
		notices, err := noticelog.DecodeNotices(page.Records)
		if err != nil || slices.ContainsFunc(notices, (*noticelog.Notice).GetIsForced) {
			return err == nil, err
		}
		key = string(page.NextKey)
	}
	return false, nil
}
