package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/shard"
)

func init() { commandConstructors = append(commandConstructors, newBackupCommand) }

// backupSummary is the result of sunkv backup.
type backupSummary struct {
	File       string `json:"file"`
	ShardCount int    `json:"shard_count"`
	// SizeBytes is the size of the keys and values.
	SizeBytes uint64 `json:"size_bytes"`
	// SkippedShards holds the reason for each listed shard that has since been dropped.
	SkippedShards map[string]string `json:"skipped_shards"`
	// MissingShards holds the reason for each shard that exists and was not saved.
	MissingShards map[string]string `json:"missing_shards"`
	// ListingError is why the catalog did not list all shards. Those of which no responding node holds data are then unknown.
	ListingError string `json:"listing_error,omitempty"`
	// OutdatedShards names the salvaged shards of which the file to be replaced has a later state.
	OutdatedShards []string `json:"outdated_shards,omitempty"`
}

// backupJob downloads shards into one file.
type backupJob struct {
	client    *adminapi.Client
	isSalvage bool
	archiveID string
	// isListed reports that the names come from a listing, and not from the user.
	isListed bool
	// listedIDs holds the id of each name that the catalog has listed.
	listedIDs map[string]string
	newGroup  func(context.Context) (*errgroup.Group, context.Context, error)
	counter   transferCounter
	// previousOrigins holds, for a salvage, the origin of each shard in the file that it would replace.
	previousOrigins map[string]*shard.Origin
	// retryTimeout is how long saveShards waits for one of incompleteShards.
	retryTimeout time.Duration

	// mutex guards the fields below.
	mutex sync.Mutex
	// hasChangedID reports that a saved shard has another id than in the listing.
	hasChangedID bool
	// incompleteShards holds the refusal of each listed name that a restore or a recovery has not finished.
	incompleteShards map[string]error
	writer           *backupfile.Writer
	summary          backupSummary
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup URL|FILE",
		Short: "Save all shards to an object store, or some to a file",
		Long: `With s3://BUCKET/PREFIX or file:///DIRECTORY, the cluster runs a job in which each node saves the changes of its own shards.
With a path, all shards pass through one node into that file, which appears only once it is complete.
Each shard is one consistent state with every write that was acknowledged before the command began.
A shard that cannot be read is named in the output and in the backup, the others are saved, and the exit status is 1.`,
		Example: "  sunkv backup s3://backups/chat\n  sunkv backup s3://backups/chat --every 24h --keep 30\n  sunkv backup monday.backup\n  sunkv backup acme.backup --shard acme",
		Args:    cobra.ExactArgs(1),
	}
	admin, output := addAdminFlags(command), addOutputFlags(command)
	job := &backupJob{newGroup: addParallelFlag(command), listedIDs: map[string]string{}, incompleteShards: map[string]error{}}
	shardNames := command.Flags().StringArray("shard", nil, "`name` of a shard to save; repeatable (default: all)")
	overwrites := command.Flags().Bool("overwrite", false, "replace FILE if it exists")
	command.Flags().BoolVar(&job.isSalvage, "salvage", false, "read the newest copy that answers, without a quorum; it may lack acknowledged writes")
	command.Flags().StringVar(&job.archiveID, "archive", "", "save the archive with this `id`, from sunkv shard copies, in place of the one --shard")
	clusterJob := addBackupJobFlags(command)
	addBackupSubcommands(command, admin, output)
	command.RunE = admin.runWithClient(func(command *cobra.Command, client *adminapi.Client, args []string) error {
		if err := checkFlagsApply(command, args[0], nil, []string{"shard"}); err != nil {
			return err
		} else if isStoreURL(args[0]) {
			return clusterJob.runBackup(command, client, output, args[0])
		}
		if command.Flags().Changed("archive") && (job.archiveID == "" || len(*shardNames) != 1) {
			return fmt.Errorf("--archive is %q with %d of --shard: expected an id and exactly one shard", job.archiveID, len(*shardNames))
		}
		if job.retryTimeout = clusterJob.retryTimeout; job.retryTimeout <= 0 {
			return fmt.Errorf("--retry-timeout is %v: expected a positive value", job.retryTimeout)
		}
		job.client, job.isListed, job.summary = client, len(*shardNames) == 0, backupSummary{File: args[0]}
		job.summary.SkippedShards, job.summary.MissingShards = map[string]string{}, map[string]string{}
		if err := checkBackupPath(args[0], *overwrites); err != nil {
			return err
		}
		if err := job.loadPreviousOrigins(); err != nil {
			return err
		}
		path, err := backupfile.WriteFile(args[0], func(writer *backupfile.Writer) error { return job.run(command, writer, *shardNames) })
		if err != nil {
			return fmt.Errorf("%s was not written: %w", args[0], err)
		}
		job.summary.File = path
		return cmp.Or(output.printResult(command, job.summary, job.summary.print), job.summary.checkCompleteness())
	})
	return command
}

func (s backupSummary) print(output io.Writer) {
	for _, name := range slices.Sorted(maps.Keys(s.SkippedShards)) {
		fmt.Fprintf(output, "Skipped %q: %s\n", name, s.SkippedShards[name])
	}
	for _, name := range slices.Sorted(maps.Keys(s.MissingShards)) {
		fmt.Fprintf(output, "Missing %q: %s\n", name, s.MissingShards[name])
	}
	fmt.Fprintf(output, "Saved %s with %s to %s.\n", english.Plural(s.ShardCount, "shard", ""), humanize.Bytes(s.SizeBytes), s.File)
}

func (s backupSummary) checkCompleteness() (err error) {
	if names := slices.Sorted(maps.Keys(s.MissingShards)); len(names) > 0 {
		err = fmt.Errorf("%s lacks %s; the first is %q", s.File, english.Plural(len(names), "shard", ""), names[0])
	}
	if s.ListingError != "" {
		err = errors.Join(err, fmt.Errorf("%s lacks any shard of which no responding node holds data: %s", s.File, s.ListingError))
	}
	if len(s.OutdatedShards) > 0 {
		err = errors.Join(err, fmt.Errorf("%s has not replaced the existing file, which has a later state of %s; the first is %q",
			s.File, english.Plural(len(s.OutdatedShards), "shard", ""), slices.Min(s.OutdatedShards)))
	}
	return err
}

func checkBackupPath(path string, overwrites bool) error {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil
	case err == nil && !info.Mode().IsRegular():
		return fmt.Errorf("%s is not a regular file", path)
	case err == nil && !overwrites:
		return fmt.Errorf("%s exists: pass --overwrite to replace it", path)
	}
	return err
}

func (j *backupJob) run(command *cobra.Command, writer *backupfile.Writer, names []string) (err error) {
	if j.writer = writer; j.isListed {
		if names, err = j.listNames(command.Context()); err != nil {
			return err
		}
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	shardCount := len(names)
	ctx, stop := startProgress(command, func(ctx context.Context) string { return j.describeProgress(ctx, shardCount) })
	defer stop()
	if err = j.saveShards(ctx, names); err != nil || !j.hasChangedID {
		return err
	}
	if names, err = j.listNewArchives(ctx, names); err != nil {
		return err
	}
	return j.saveShards(ctx, names)
}

func (j *backupJob) describeProgress(ctx context.Context, shardCount int) string {
	text := j.counter.describe("Saving", shardCount)(ctx)
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if names := slices.Collect(maps.Keys(j.incompleteShards)); len(names) > 0 {
		text += fmt.Sprintf("; waiting for the restore or recovery of %q, for a --retry-timeout of %v", slices.Min(names), j.retryTimeout)
	}
	return text
}

// saveShards repeats incompleteShards until none has been completed for retryTimeout, and then records them as missing.
func (j *backupJob) saveShards(ctx context.Context, names []string) error {
	for deadline := (time.Time{}); ; {
		if err := j.saveRound(ctx, names); err != nil || len(j.incompleteShards) == 0 {
			return err
		}
		if deadline.IsZero() || len(j.incompleteShards) < len(names) {
			deadline = time.Now().Add(j.retryTimeout)
		}
		if names = slices.Sorted(maps.Keys(j.incompleteShards)); !time.Now().Before(deadline) {
			return j.recordIncompleteShards(names)
		}
		select {
		case <-time.After(attemptDelay):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (j *backupJob) recordIncompleteShards(names []string) error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	defer clear(j.incompleteShards)
	for _, name := range names {
		if err := j.recordMissingShard(name, j.incompleteShards[name]); err != nil {
			return err
		}
	}
	return nil
}

// recordMissingShard must be called with the mutex held.
func (j *backupJob) recordMissingShard(name string, cause error) error {
	j.summary.MissingShards[name] = cause.Error()
	return j.writer.WriteMissing(name, cause)
}

func (j *backupJob) saveRound(ctx context.Context, names []string) error {
	group, groupCtx, err := j.newGroup(ctx)
	if err != nil {
		return err
	}
	for index := 0; index < len(names) && groupCtx.Err() == nil; index++ {
		group.Go(func() error { return j.saveShard(groupCtx, names[index]) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// saveShard downloads into a temporary file, so that shards can be downloaded in parallel, and each again on its own.
func (j *backupJob) saveShard(ctx context.Context, name string) error {
	spool, err := os.CreateTemp(filepath.Dir(j.summary.File), ".sunkv-shard-*")
	if err != nil {
		return err
	}
	defer spool.Close()
	// Without a name, the file disappears however this process ends.
	if err := os.Remove(spool.Name()); err != nil {
		return err
	}
	var section backupfile.Section
	err = retryTemporary(ctx, func() (err error) {
		section, err = j.downloadShard(ctx, name, io.NewOffsetWriter(spool, 0))
		return err
	})
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if adminapi.HasStatus(err, http.StatusConflict) && j.isListed && !j.isSalvage {
		j.incompleteShards[name] = err
		return nil
	}
	delete(j.incompleteShards, name)
	j.counter.shardCount.Add(1)
	_, isFileError := errors.AsType[*os.PathError](err)
	switch isAbsent := adminapi.HasStatus(err, http.StatusNotFound); {
	case err == nil:
		if id, isListed := j.listedIDs[name]; isListed && id != shard.ID(section.Header.Origin.ShardId).FormatHex() {
			j.hasChangedID = true
		}
		j.summary.ShardCount++
		j.summary.SizeBytes += section.Header.SizeBytes
		if isEarlierState(section.Header.Origin, j.previousOrigins[name]) {
			j.summary.OutdatedShards = append(j.summary.OutdatedShards, name)
			j.writer.MarkIncomplete()
		}
		return j.writer.CopySection(spool, section)
	case isAbsent && j.isListed:
		j.summary.SkippedShards[name] = err.Error()
		return nil
	case isAbsent, isFileError, !j.isListed && adminapi.HasStatus(err, http.StatusBadRequest):
		return fmt.Errorf("save shard %q: %w", name, err)
	}
	return j.recordMissingShard(name, err)
}

func (j *backupJob) downloadShard(ctx context.Context, name string, spool io.Writer) (backupfile.Section, error) {
	query := url.Values{"name": {name}, "salvage": {strconv.FormatBool(j.isSalvage)}, "archive": {j.archiveID}}
	body, err := j.client.Stream(ctx, http.MethodGet, "/v1/backup?"+query.Encode(), "", nil)
	if err != nil {
		return backupfile.Section{}, err
	}
	defer body.Close()
	sections, err := backupfile.Verify(io.TeeReader(j.counter.count(body), spool))
	if err != nil || len(sections) != 1 {
		return backupfile.Section{}, cmp.Or(err, fmt.Errorf("the node sent %d shards, expected 1", len(sections)))
	}
	return sections[0], nil
}
