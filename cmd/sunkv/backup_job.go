package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"sunkv/internal/adminapi"
)

const (
	jobPollInterval = 200 * time.Millisecond
	// jobStatusTimeout is how long a command waits for a node that reports no status, such as one that restarts.
	jobStatusTimeout = 5 * time.Minute
	// jobRequestTimeout bounds one request for the status.
	jobRequestTimeout = 15 * time.Second
)

// isStoreURL distinguishes the destination of a cluster job from the path of a backup file.
func isStoreURL(argument string) bool { return strings.Contains(argument, "://") }

// jobFlags holds the flags of a command that starts a job of the cluster.
type jobFlags struct {
	request            adminapi.BackupRequest
	regionDestinations []string
	retryTimeout       time.Duration
	interval           time.Duration
	isDetached         bool
}

// urlFlagNames apply only to a URL, and fileFlagNames only to a file.
var (
	urlFlagNames  = []string{"region-destination", "max-rate", "no-wait", "full", "keep", "every", "backup", "partial", "confirm-url-change"}
	fileFlagNames = []string{"parallel", "overwrite", "salvage", "archive"}
)

func addJobFlags(command *cobra.Command) *jobFlags {
	f, flags := &jobFlags{}, command.Flags()
	flags.StringArrayVar(&f.regionDestinations, "region-destination", nil, "`REGION=URL` of a store in that region, for restricted shards; repeatable")
	flags.Float64Var(&f.request.MaxMBPerSecond, "max-rate", adminapi.DefaultBackupMBPerSecond, "with a URL: the `MB` of records that each node processes per second at most")
	flags.DurationVar(&f.retryTimeout, "retry-timeout", adminapi.DefaultBackupRetryTimeout, "with a URL: how long the job repeats a failing step")
	flags.BoolVar(&f.isDetached, "no-wait", false, "with a URL: return once the job has started, and a restore has reserved its names")
	return f
}

func addBackupJobFlags(command *cobra.Command) *jobFlags {
	f, flags := addJobFlags(command), command.Flags()
	flags.Lookup("retry-timeout").Usage = "how long the job repeats a failing step, or a backup to a file waits for shards that are being restored"
	flags.BoolVar(&f.request.IsFull, "full", false, "with a URL: save all records, and not only the changes")
	flags.IntVar(&f.request.KeepCount, "keep", 0, "with a URL: delete the backups before the newest `N` complete ones (default: keep all)")
	flags.DurationVar(&f.interval, "every", 0, "with a URL: make the cluster start this backup now and at every `interval`, in place of its schedule")
	flags.StringSliceVar(&f.request.ConfirmedURLRegions, "confirm-url-change", nil, "with a URL: confirm that the layers at the former URLs of these `regions` are moved or deleted")
	return f
}

func addRestoreJobFlags(command *cobra.Command) *jobFlags {
	f := addJobFlags(command)
	command.Flags().StringVar(&f.request.BackupID, "backup", "", "with a URL: the `id` from sunkv backup list (default: the newest)")
	command.Flags().BoolVar(&f.request.IsPartial, "partial", false, "with a URL: load shards even if a part of the backup is unreadable, whose names then read as empty")
	return f
}

// checkFlagsApply refuses the flags that argument would ignore, which include urlOnlyNames or fileOnlyNames.
func checkFlagsApply(command *cobra.Command, argument string, urlOnlyNames, fileOnlyNames []string) error {
	names, expected := slices.Concat(urlFlagNames, urlOnlyNames), "a URL such as s3://BUCKET/PREFIX"
	if isStoreURL(argument) {
		names, expected = slices.Concat(fileFlagNames, fileOnlyNames), "a file"
	}
	if index := slices.IndexFunc(names, command.Flags().Changed); index >= 0 {
		return fmt.Errorf("--%s applies only to %s", names[index], expected)
	}
	return nil
}

func (f *jobFlags) buildRequest(kind adminapi.BackupJobKind, destination string) (adminapi.BackupRequest, error) {
	request := f.request
	request.Kind, request.Destination, request.RegionDestinations = kind, destination, map[string]string{}
	if request.RetrySeconds, request.IntervalSeconds = f.retryTimeout.Seconds(), f.interval.Seconds(); !(request.RetrySeconds > 0 && request.MaxMBPerSecond > 0) {
		return request, fmt.Errorf("--retry-timeout is %v and --max-rate is %g: expected positive values", f.retryTimeout, request.MaxMBPerSecond)
	}
	for _, assignment := range f.regionDestinations {
		region, location, _ := strings.Cut(assignment, "=")
		if _, isRepeated := request.RegionDestinations[region]; isRepeated || isStoreURL(region) || !isStoreURL(location) {
			return request, fmt.Errorf("--region-destination is %.200q: expected REGION=URL, once for each region", assignment)
		}
		request.RegionDestinations[region] = location
	}
	return request, nil
}

// runBackup starts or schedules a backup to destination.
func (f *jobFlags) runBackup(command *cobra.Command, client *adminapi.Client, output *outputFlags, destination string) error {
	request, err := f.buildRequest(adminapi.BackupJobBackup, destination)
	if err != nil {
		return err
	}
	if !command.Flags().Changed("every") {
		return f.runJob(command, client, output, request)
	}
	if err := client.Post(command.Context(), "/v1/backups/schedule", request, nil); err != nil {
		return err
	}
	return output.printResult(command, request, func(writer io.Writer) {
		fmt.Fprintf(writer, "The cluster starts a backup now, and every %v. See sunkv backup status.\n", f.interval)
	})
}

// runJob starts the job of request, and reports its end.
func (f *jobFlags) runJob(command *cobra.Command, client *adminapi.Client, output *outputFlags, request adminapi.BackupRequest) error {
	var job adminapi.BackupJob
	if err := client.Post(command.Context(), "/v1/backups/start", request, &job); err != nil {
		return err
	}
	if err := f.waitForJob(command, client, &job); err != nil {
		return fmt.Errorf("the %s %s continues in the cluster: see sunkv backup status, or end it with sunkv backup cancel %[2]s: %w", job.Kind, job.ID, err)
	}
	return cmp.Or(output.printResult(command, job, func(writer io.Writer) {
		printJob(writer, job)
		if job.Replacement.ArchiveName != "" {
			printReplacement(writer, job.Replacement)
		}
	}), checkJobResult(job))
}

// waitForJob updates job until it has ended, or with --no-wait until it has reserved its names.
func (f *jobFlags) waitForJob(command *cobra.Command, client *adminapi.Client, job *adminapi.BackupJob) error {
	for replyTime, progressTime := time.Now(), time.Now(); job.State == adminapi.BackupJobRunning && (!f.isDetached || job.IsReserving); {
		select {
		case <-time.After(jobPollInterval):
		case <-command.Context().Done():
			return command.Context().Err()
		}
		var status adminapi.BackupStatus
		ctx, cancel := context.WithTimeout(command.Context(), jobRequestTimeout)
		err := client.Get(ctx, "/v1/backups/status", &status)
		cancel()
		if err != nil {
			if time.Since(replyTime) > jobStatusTimeout {
				return err
			}
			continue
		}
		index := slices.IndexFunc(status.Jobs, func(other adminapi.BackupJob) bool { return other.ID == job.ID })
		if index < 0 {
			return errors.New("the cluster no longer lists it")
		}
		if *job, replyTime = status.Jobs[index], time.Now(); time.Since(progressTime) >= transferProgressInterval && job.State == adminapi.BackupJobRunning {
			progressTime = replyTime
			fmt.Fprintf(command.ErrOrStderr(), "The %s %s is running: %s\n", job.Kind, job.ID, formatTotals(job.BackupTotals))
		}
	}
	return nil
}

func formatTotals(totals adminapi.BackupTotals) string {
	return fmt.Sprintf("%d of %s with %s, %s transferred", totals.SucceededCount, english.Plural(int(totals.ShardCount), "shard", ""),
		humanize.Bytes(totals.SizeBytes), humanize.Bytes(totals.TransferredBytes))
}

func printJob(output io.Writer, job adminapi.BackupJob) {
	for _, failure := range job.Failures {
		fmt.Fprintln(output, "Failed:", failure)
	}
	for _, warning := range job.Warnings {
		fmt.Fprintln(output, "Warning:", warning)
	}
	subject := fmt.Sprintf("The %s %s", job.Kind, job.ID)
	if job.BackupID != job.ID {
		subject += " of the backup " + job.BackupID
	}
	if job.State == adminapi.BackupJobFailed {
		fmt.Fprintf(output, "%s has failed: %s\n", subject, job.Error)
	} else {
		fmt.Fprintf(output, "%s is %s: %s.\n", subject, job.State, formatTotals(job.BackupTotals))
	}
}

func checkJobResult(job adminapi.BackupJob) error {
	switch job.State {
	case adminapi.BackupJobFailed:
		return fmt.Errorf("the %s has failed: %s", job.Kind, job.Error)
	case adminapi.BackupJobIncomplete:
		return fmt.Errorf("the %s is incomplete; the first failure: %s", job.Kind, strings.Join(job.Failures[:min(1, len(job.Failures))], ""))
	}
	return nil
}

func selectRestoreKind(onlyChecks, cancels bool) adminapi.BackupJobKind {
	switch {
	case onlyChecks:
		return adminapi.BackupJobCheck
	case cancels:
		return adminapi.BackupJobCancelRestore
	}
	return adminapi.BackupJobRestore
}

// runRestore runs a job that reads a backup at location.
func (f *jobFlags) runRestore(command *cobra.Command, client *adminapi.Client, output *outputFlags, target *restoreTargetFlags, location string, kind adminapi.BackupJobKind) error {
	request, err := f.buildRequest(kind, location)
	if err == nil && kind == adminapi.BackupJobRestore && len(request.ShardNames) == 1 {
		err = target.confirmReplacement(command, client, cmp.Or(request.As, request.ShardNames[0]), &request.RestoreOptions)
	}
	if err != nil {
		return err
	}
	return f.runJob(command, client, output, request)
}
