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

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
)

func init() { commandConstructors = append(commandConstructors, newBackupCommand) }

// backupSummary is the result of sunkv backup.
type backupSummary struct {
	File       string `json:"file"`
	ShardCount int    `json:"shard_count"`
	// SizeBytes is the size of the keys and values.
	SizeBytes uint64 `json:"size_bytes"`
	// SkippedShards holds the reason for each listed shard that has since been dropped, or has no complete state.
	SkippedShards map[string]string `json:"skipped_shards"`
}

// backupJob downloads shards into one file.
type backupJob struct {
	client    *adminapi.Client
	isSalvage bool
	// isListed reports that the names come from a listing, and not from the user.
	isListed bool
	newGroup func(context.Context) (*errgroup.Group, context.Context, error)
	counter  transferCounter

	// mutex guards writer and summary.
	mutex   sync.Mutex
	writer  *backupfile.Writer
	summary backupSummary
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save all shards, or some, to a file",
		Long: `Save shards to a file, which appears only once it is complete. Each shard is one consistent state with every write that
was acknowledged before the command began. Transfers between regions share the link budget with staging.`,
		Example: "  sunkv backup monday.backup\n  sunkv backup acme.backup --shard acme",
		Args:    cobra.ExactArgs(1),
	}
	admin, output := addAdminFlags(command), addOutputFlags(command)
	job := &backupJob{newGroup: addParallelFlag(command)}
	shardNames := command.Flags().StringArray("shard", nil, "`name` of a shard to save; repeatable (default: all)")
	overwrites := command.Flags().Bool("overwrite", false, "replace FILE if it exists")
	command.Flags().BoolVar(&job.isSalvage, "salvage", false, "read the newest copy that answers, without a quorum; it may lack acknowledged writes")
	command.RunE = admin.runWithClient(func(command *cobra.Command, client *adminapi.Client, args []string) error {
		job.client, job.isListed, job.summary = client, len(*shardNames) == 0, backupSummary{File: args[0], SkippedShards: map[string]string{}}
		if err := checkBackupPath(args[0], *overwrites); err != nil {
			return err
		}
		if err := backupfile.WriteFile(args[0], func(writer *backupfile.Writer) error { return job.run(command, writer, *shardNames) }); err != nil {
			return fmt.Errorf("%s was not written: %w", args[0], err)
		}
		return output.printResult(command, job.summary, func(writer io.Writer) {
			for _, name := range slices.Sorted(maps.Keys(job.summary.SkippedShards)) {
				fmt.Fprintf(writer, "Skipped %q: %s\n", name, job.summary.SkippedShards[name])
			}
			fmt.Fprintf(writer, "Saved %s with %s to %s.\n", english.Plural(job.summary.ShardCount, "shard", ""), humanize.Bytes(job.summary.SizeBytes), args[0])
		})
	})
	return command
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

func (j *backupJob) listNames(ctx context.Context) (names []string, err error) {
	if j.isSalvage {
		err = j.client.Get(ctx, "/v1/shards/held", &names)
		return names, err
	}
	err = visitShards(ctx, j.client, func(shard adminapi.ListedShard) error { names = append(names, shard.Name); return nil })
	return names, err
}

func (j *backupJob) run(command *cobra.Command, writer *backupfile.Writer, names []string) (err error) {
	if j.writer = writer; j.isListed {
		if names, err = j.listNames(command.Context()); err != nil {
			return err
		}
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	ctx, stop := startProgress(command, j.counter.describe("Saving", len(names)))
	defer stop()
	group, groupCtx, err := j.newGroup(ctx)
	if err != nil {
		return err
	}
	for index := 0; index < len(names) && groupCtx.Err() == nil; index++ {
		group.Go(func() error { return j.saveOrSkip(groupCtx, names[index]) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func (j *backupJob) saveOrSkip(ctx context.Context, name string) error {
	defer j.counter.shardCount.Add(1)
	err := retryTemporary(ctx, func() error { return j.saveShard(ctx, name) })
	if j.isListed && (adminapi.HasStatus(err, http.StatusNotFound) || adminapi.HasStatus(err, http.StatusConflict)) {
		j.mutex.Lock()
		defer j.mutex.Unlock()
		j.summary.SkippedShards[name] = err.Error()
		return nil
	}
	if err != nil {
		return fmt.Errorf("save shard %q: %w", name, err)
	}
	return nil
}

// saveShard downloads into a temporary file, so that shards can be downloaded in parallel, and each again on its own.
func (j *backupJob) saveShard(ctx context.Context, name string) error {
	query := url.Values{"name": {name}, "salvage": {strconv.FormatBool(j.isSalvage)}}
	body, err := j.client.Stream(ctx, http.MethodGet, "/v1/backup?"+query.Encode(), "", nil)
	if err != nil {
		return err
	}
	defer body.Close()
	spool, err := os.CreateTemp(filepath.Dir(j.summary.File), ".sunkv-shard-*")
	if err != nil {
		return err
	}
	defer spool.Close()
	// Without a name, the file disappears however this process ends.
	if err := os.Remove(spool.Name()); err != nil {
		return err
	}
	sections, err := backupfile.Verify(io.TeeReader(j.counter.count(body), spool))
	if err != nil || len(sections) != 1 {
		return cmp.Or(err, fmt.Errorf("the node sent %d shards, expected 1", len(sections)))
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.summary.ShardCount++
	j.summary.SizeBytes += sections[0].Header.SizeBytes
	return j.writer.CopySection(spool, sections[0])
}
