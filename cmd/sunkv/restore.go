package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
)

func init() { commandConstructors = append(commandConstructors, newRestoreCommand) }

// restoreSummary is the result of sunkv restore.
type restoreSummary struct {
	// ShardCount and SizeBytes describe the selected shards of the file.
	ShardCount int    `json:"shard_count"`
	SizeBytes  uint64 `json:"size_bytes"`
	// RestoredCount shards were completed by this run, and UnchangedCount by an earlier one.
	RestoredCount  int `json:"restored_count"`
	UnchangedCount int `json:"unchanged_count"`
	// Refusals holds the reason for each shard that was not restored.
	Refusals []string `json:"refusals"`
	// Damage describes each damaged part of the file that has no readable shard name, and a failure to list the shards.
	Damage []string `json:"damage"`
	// Replacement is the result of --replace.
	Replacement adminapi.Restored `json:"replacement,omitzero"`
}

// restoreJob uploads the sections of one file.
type restoreJob struct {
	client   *adminapi.Client
	file     *os.File
	options  adminapi.RestoreOptions
	newGroup func(context.Context) (*errgroup.Group, context.Context, error)
	counter  transferCounter

	mutex   sync.Mutex
	summary restoreSummary
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore URL|FILE",
		Short: "Create shards from a backup",
		Long: `Reserve the names in a backup, and then create its shards. A shard refuses all requests until it is complete, and one
that exists is never overwritten. If the command is interrupted, run it again. A shard that is damaged or cannot be
restored is named and stays reserved, the others are restored, and the exit status is 1.
With a URL, the cluster runs a job in which all nodes read the store, and which continues without the command.
With --replace, the live shard serves until the backup is loaded, and all clients then switch at one instant.`,
		Example: "  sunkv restore s3://backups/chat\n  sunkv restore monday.backup\n  sunkv restore monday.backup --shard acme\n  sunkv restore monday.backup --check\n" +
			"  sunkv restore monday.backup --shard acme --as acme-monday\n  sunkv restore monday.backup --shard acme --replace",
		Args: cobra.ExactArgs(1),
	}
	admin, output := addAdminFlags(command), addOutputFlags(command)
	job := &restoreJob{newGroup: addParallelFlag(command)}
	shardNames := command.Flags().StringArray("shard", nil, "`name` of a shard to restore; repeatable (default: all)")
	regions := command.Flags().StringSlice("regions", nil, "allowed `regions` that replace those of each restored shard; '' allows any")
	onlyChecks := command.Flags().Bool("check", false, "only verify the backup, which for a file needs no cluster")
	cancels := command.Flags().Bool("cancel", false, "drop the shards that a restore of the backup has not completed, and release their names, which then read as empty")
	command.MarkFlagsMutuallyExclusive("check", "cancel")
	target, clusterJob := addRestoreTargetFlags(command), addRestoreJobFlags(command)
	command.RunE = admin.runWithClient(func(command *cobra.Command, client *adminapi.Client, args []string) (err error) {
		if job.options, err = target.buildOptions(command, *shardNames); err != nil {
			return err
		}
		if job.client = client; command.Flags().Changed("regions") {
			job.options.Regions = append([]string{}, *regions...)
		}
		if err := checkFlagsApply(command, args[0], []string{"retry-timeout"}, nil); err != nil {
			return err
		} else if isStoreURL(args[0]) {
			clusterJob.request.ShardNames, clusterJob.request.RestoreOptions = *shardNames, job.options
			return clusterJob.runRestore(command, client, output, target, args[0], selectRestoreKind(*onlyChecks, *cancels))
		}
		if job.file, err = os.Open(args[0]); err != nil {
			return err
		}
		defer job.file.Close()
		sections, err := indexBackup(command, job.file, *onlyChecks)
		if err == nil {
			sections, err = job.selectSections(sections, *shardNames)
		}
		switch {
		case err != nil:
			return err
		case *cancels:
			return job.cancel(command.Context(), sections)
		case !*onlyChecks:
			if len(sections) == 1 {
				if err := target.confirmReplacement(command, client, job.findTargetName(sections[0]), &job.options); err != nil {
					return err
				}
			}
			if err := job.run(command, sections); err != nil {
				return fmt.Errorf("the restore is incomplete, and running it again continues it: %w", err)
			}
		}
		err = output.printResult(command, job.summary, func(writer io.Writer) { job.summary.print(writer, *onlyChecks) })
		return cmp.Or(err, job.summary.checkCompleteness())
	})
	return command
}

func (s restoreSummary) print(output io.Writer, onlyChecks bool) {
	problems := slices.Concat(s.Refusals, s.Damage)
	for _, problem := range problems {
		fmt.Fprintln(output, problem)
	}
	switch {
	case s.Replacement.ArchiveName != "":
		printReplacement(output, s.Replacement)
	case !onlyChecks:
		fmt.Fprintf(output, "Restored %d of %d shards. %d were restored before, and are unchanged.\n", s.RestoredCount, s.ShardCount, s.UnchangedCount)
	case len(problems) == 0:
		fmt.Fprintf(output, "The backup is intact: %d shards with %s.\n", s.ShardCount, humanize.Bytes(s.SizeBytes))
	}
}

func (s restoreSummary) checkCompleteness() error {
	switch {
	case len(s.Refusals) > 0:
		return fmt.Errorf("%d of %d shards were not restored; the first: %s", len(s.Refusals), s.ShardCount, s.Refusals[0])
	case len(s.Damage) > 0:
		return fmt.Errorf("shards whose names are unknown may be missing: %s", s.Damage[0])
	}
	return nil
}

// indexBackup returns the sections of file. Only with verifiesRecords does it always read all of it.
func indexBackup(command *cobra.Command, file *os.File, verifiesRecords bool) ([]backupfile.Section, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	ctx, stop := startProgress(command, func(context.Context) string { return "Checking " + humanize.Bytes(uint64(info.Size())) })
	defer stop()
	// Closing the file ends the check when the user interrupts it.
	defer context.AfterFunc(ctx, func() { file.Close() })()
	readSections := backupfile.Index
	if verifiesRecords {
		readSections = backupfile.Scan
	}
	sections, err := readSections(io.NewSectionReader(file, 0, info.Size()))
	if len(sections) > 0 && !slices.ContainsFunc(sections, func(section backupfile.Section) bool { return section.Header != nil }) {
		err = sections[0].Err
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file.Name(), cmp.Or(ctx.Err(), err))
	}
	return sections, nil
}

// selectSections returns the sections with these names, or all that have a name if there are none.
func (j *restoreJob) selectSections(sections []backupfile.Section, names []string) (selected []backupfile.Section, err error) {
	j.summary = restoreSummary{Refusals: []string{}, Damage: []string{}}
	var damage error
	for _, section := range sections {
		isNamed := section.Header != nil && slices.Contains(names, string(section.Header.Name))
		if isNamed && errors.Is(section.Err, backupfile.ErrUnconfirmed) {
			section.Err = nil
		}
		switch {
		case len(section.Header.GetName()) == 0:
			if damage = section.Err; len(names) == 0 {
				j.summary.Damage = append(j.summary.Damage, damage.Error())
			}
		case isNamed || len(names) == 0:
			selected = append(selected, section)
			j.summary.ShardCount++
			j.summary.SizeBytes += section.Header.SizeBytes
			if section.Err != nil {
				j.recordResult(section, adminapi.Restored{}, section.Err)
			}
		}
	}
	for _, name := range names {
		if !slices.ContainsFunc(selected, func(section backupfile.Section) bool { return string(section.Header.Name) == name }) {
			return nil, errors.Join(fmt.Errorf("%s holds no shard %q", j.file.Name(), name), damage)
		}
	}
	return selected, nil
}
