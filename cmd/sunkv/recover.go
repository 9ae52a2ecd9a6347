package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"sunkv/internal/adminapi"
	"sunkv/internal/topology"
)

func init() { commandConstructors = append(commandConstructors, newRecoverCommand) }

// maxPrintedNameCount bounds the shards that the text of a plan names.
const maxPrintedNameCount = 20

// auditTimeout bounds the wait for the audits of the catalog, which take up to 20 s in a small cluster.
const auditTimeout, auditPollInterval = time.Minute, time.Second

// usersNotice accompanies each command that can continue the cluster state from an older copy.
const usersNotice = `USERS: a change of a user that only absent data directories have is undone, even a deletion or a removed password.
Afterwards, check ACL LIST, and repeat all recent revocations.
`

type recoverySummary struct {
	RecoveredCount int `json:"recovered_count"`
	// FromBackupCount of those were loaded from a backup, which was later than their copies.
	FromBackupCount int `json:"from_backup_count,omitempty"`
	// FailedShards holds the reason for each shard that is not recovered.
	FailedShards map[string]string `json:"failed_shards"`
	// ReservedNames are those of the shards whose restore must be repeated.
	ReservedNames []string `json:"reserved_names,omitempty"`
}

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Serve all remaining data again, after data directories were restored, swapped or lost",
		Long: `Give up the former data directories that nodes wait for, as sunkv node accept-loss does. Then recover the catalog and
every shard without a quorum from the newest copy, as sunkv catalog recover and sunkv shard recover do.
It first shows the plan, and asks. Run it again if it is interrupted.`,
		Example: "  sunkv recover --dry-run\n  sunkv recover",
		Args:    cobra.NoArgs,
	}
	admin, output, confirm, newGroup := addAdminFlags(command), addOutputFlags(command), addConfirmation(command), addParallelFlag(command)
	isDryRun := command.Flags().Bool("dry-run", false, "only show the plan")
	isForced := command.Flags().Bool("force", false, "also continue without silent nodes that no running one replaces; they must be stopped")
	ignoresBackups := addIgnoreBackupsFlag(command)
	command.RunE = admin.runWithClient(func(command *cobra.Command, client *adminapi.Client, _ []string) error {
		var plan adminapi.ClusterPlan
		group, _, err := newGroup(command.Context())
		if err := cmp.Or(err, client.Get(command.Context(), "/v1/recovery", &plan)); err != nil {
			return err
		}
		if plan.IsEmpty() && plan.IsAuditPending {
			if plan, err = waitForAudits(command, client); err != nil {
				return err
			}
		}
		if *isDryRun || plan.IsEmpty() {
			return output.printResult(command, plan, func(writer io.Writer) { printClusterPlan(writer, plan) })
		}
		printClusterPlan(command.ErrOrStderr(), plan)
		if err := confirm("recover"); err != nil {
			return err
		}
		if len(plan.ReplacedNodes) > 0 {
			err = client.Post(command.Context(), "/v1/node/accept-loss", adminapi.AcceptLoss{Names: plan.ReplacedNodes}, nil)
		}
		if len(plan.Catalog.Shards) > 0 && err == nil {
			err = recoverCatalog(command, client, &plan.Catalog, *isForced)
		}
		if err != nil {
			return err
		}
		summary := recoverShards(command, client, group, plan.ShardNames, adminapi.RecoverIfLost{IsForced: *isForced, IgnoresBackups: *ignoresBackups})
		remaining, remainingErr := waitForAudits(command, client)
		// The operator has not confirmed these shards, so --force and --ignore-backups do not apply to them.
		lateNames := slices.DeleteFunc(remaining.MissingNames, func(name string) bool {
			_, isPlanned := slices.BinarySearch(plan.ShardNames, name)
			return isPlanned
		})
		if len(lateNames) > 0 {
			summary.add(recoverShards(command, client, group, lateNames, adminapi.RecoverIfLost{}))
		}
		if err = output.printResult(command, summary, summary.print); len(summary.FailedShards) > 0 {
			err = fmt.Errorf("%s not recovered", english.Plural(len(summary.FailedShards), "shard is", "shards are"))
		}
		// The recovery ends the rollback waits for replaced data directories.
		if plan.CatalogWait != "" && remaining.CatalogWait != "" {
			remainingErr = fmt.Errorf("the catalog is in a rollback wait, which no recovery ends: %s", remaining.CatalogWait)
		}
		return cmp.Or(command.Context().Err(), errors.Join(err, remainingErr))
	})
	return command
}

func addIgnoreBackupsFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("ignore-backups", false, "recover a shard from its newest copy, even if a backup is later or unreadable")
}

// waitForAudits returns a new plan once the catalog, which alone knows of a shard without a copy, has audited its records.
// It also returns the last plan together with an error.
func waitForAudits(command *cobra.Command, client *adminapi.Client) (plan adminapi.ClusterPlan, err error) {
	ctx := command.Context()
	for attempt, deadline := 0, time.Now().Add(auditTimeout); ; attempt++ {
		var next adminapi.ClusterPlan
		if err := retryTemporary(ctx, func() error { return client.Get(ctx, "/v1/recovery", &next) }); err != nil {
			return plan, fmt.Errorf("list the shards without a copy: %w", err)
		}
		if plan = next; !plan.IsAuditPending {
			return plan, nil
		} else if time.Now().After(deadline) {
			return plan, fmt.Errorf("the catalog has not audited all its records within %v, so further shards may have no copy: run sunkv recover again", auditTimeout)
		}
		if attempt == 0 {
			fmt.Fprintln(command.ErrOrStderr(), "Waiting until the catalog has looked for shards without a copy.")
		}
		select {
		case <-time.After(auditPollInterval):
		case <-ctx.Done():
			return plan, ctx.Err()
		}
	}
}

// recoverShards sends template with each of names.
func recoverShards(command *cobra.Command, client *adminapi.Client, group *errgroup.Group, names []string, template adminapi.RecoverIfLost) recoverySummary {
	var counter transferCounter
	var mutex sync.Mutex
	summary := recoverySummary{FailedShards: map[string]string{}}
	ctx, stop := startProgress(command, counter.describe("Recovering", len(names)))
	defer stop()
	for index := 0; index < len(names) && ctx.Err() == nil; index++ {
		group.Go(func() error {
			request := template
			request.Name = names[index]
			result, err := recoverIfLost(ctx, client, request)
			counter.shardCount.Add(1)
			counter.byteCount.Add(result.SizeBytes)
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case err != nil:
				summary.FailedShards[names[index]] = err.Error()
			case result.IsReserved:
				summary.ReservedNames = append(summary.ReservedNames, result.Name)
			case !result.WasComplete:
				if summary.RecoveredCount++; result.BackupID != "" {
					summary.FromBackupCount++
				}
			}
			return nil
		})
	}
	_ = group.Wait() // The summary holds the errors.
	slices.Sort(summary.ReservedNames)
	return summary
}

func recoverIfLost(ctx context.Context, client *adminapi.Client, request adminapi.RecoverIfLost) (result adminapi.Restored, err error) {
	err = retryTemporary(ctx, func() error { return client.Post(ctx, "/v1/shard/recover-if-lost", request, &result) })
	return result, err
}

func (s *recoverySummary) add(other recoverySummary) {
	s.RecoveredCount, s.ReservedNames = s.RecoveredCount+other.RecoveredCount, append(s.ReservedNames, other.ReservedNames...)
	s.FromBackupCount += other.FromBackupCount
	maps.Copy(s.FailedShards, other.FailedShards)
}

func (s *recoverySummary) print(output io.Writer) {
	for _, name := range slices.Sorted(maps.Keys(s.FailedShards)) {
		fmt.Fprintf(output, "Not recovered %q: %s\n", name, s.FailedShards[name])
	}
	for _, name := range s.ReservedNames {
		printRenewedReservation(output, name)
	}
	if s.FromBackupCount > 0 {
		fmt.Fprintf(output, "Loaded %s from a backup that was later than every copy.\n", english.Plural(s.FromBackupCount, "shard", ""))
	}
	fmt.Fprintf(output, "Recovered %s without a quorum. Follow sunkv status.\n", english.Plural(s.RecoveredCount, "shard", ""))
}

func printRenewedReservation(output io.Writer, name string) {
	if topology.IsIncomingShard(name) {
		fmt.Fprintf(output, "The replacement of shard %q was half loaded, and is deleted: repeat sunkv restore --replace.\n", topology.FindBaseName(name))
		return
	}
	fmt.Fprintf(output, "Shard %q was half restored. Its name is reserved again: repeat sunkv restore.\n", name)
}

func printClusterPlan(output io.Writer, plan adminapi.ClusterPlan) {
	if plan.IsEmpty() {
		fmt.Fprintln(output, "Every shard that a responding node holds has a leader, so the cluster needs no recovery.")
		return
	}
	fmt.Fprintf(output, "Former data directories to give up: %s\n", cmp.Or(strings.Join(plan.ReplacedNodes, ", "), "none"))
	fmt.Fprintf(output, "Catalog shards to rebuild: %d\n", len(plan.Catalog.Shards))
	if plan.CatalogWait != "" {
		fmt.Fprintf(output, "Rollback wait of the catalog: %s\n", plan.CatalogWait)
	}
	fmt.Fprintf(output, "Shards without a leader, to recover if they have no quorum: %d %q\n", len(plan.ShardNames), plan.ShardNames[:min(len(plan.ShardNames), maxPrintedNameCount)])
	printAbsentNodes(output, plan.Catalog)
	fmt.Fprint(output, `
MAY BE LOST: every write, shard and drop that only absent data directories have, even if it was acknowledged. If you
still have such a directory, start its node on it instead. A recovered shard's other copies and archives are deleted.
A shard is recovered from a backup if that is later than every copy, unless you pass --ignore-backups.
The nodes that do not answer must be stopped: behind a partition they would keep accepting writes.
`)
	fmt.Fprint(output, "\n"+usersNotice)
	printBackupNotice(output, plan.Catalog)
}

func printBackupNotice(output io.Writer, plan adminapi.CatalogPlan) {
	fmt.Fprint(output, `
BACKUPS: a recovery suspends --keep of the schedule. That of the catalog also ends all backup and restore jobs, and can
lose the schedule or bring back an earlier one. Afterwards, see sunkv backup status, and set the schedule again.
`)
	if plan.Backups == nil {
		return
	}
	fmt.Fprintln(output, "According to the newest copy of the catalog:")
	for _, job := range plan.Backups.Jobs {
		if job.State == adminapi.BackupJobRunning {
			fmt.Fprintf(output, "The %s %s with %s is running, and will be ended.\n", job.Kind, job.ID, job.Destination)
		}
	}
	printSchedule(output, *plan.Backups)
}
