package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
)

// maxBatchedBytes is the size up to which a shard shares its request with others.
const maxBatchedBytes = 1 << 20

func (j *restoreJob) findTargetName(section backupfile.Section) string {
	return cmp.Or(j.options.As, string(section.Header.Name))
}

// setReserved does nothing for a replacement, whose name has a shard throughout. existingCount is that of adminapi.ReservationResult.
func (j *restoreJob) setReserved(ctx context.Context, sections []backupfile.Section, isReserved bool) (existingCount int, err error) {
	group, groupCtx, err := j.newGroup(ctx)
	if err != nil || j.options.Replace {
		return 0, err
	}
	var totalCount atomic.Int64
	for page := range slices.Chunk(sections, adminapi.MaxReservationCount) {
		request := adminapi.Reservation{IsReserved: isReserved}
		for _, section := range page {
			request.Names = append(request.Names, j.findTargetName(section))
		}
		group.Go(func() error {
			var result adminapi.ReservationResult
			err := retryTemporary(groupCtx, func() error { return j.client.Post(groupCtx, "/v1/restore/reserve", request, &result) })
			totalCount.Add(int64(result.ExistingCount))
			return err
		})
	}
	err = group.Wait()
	return int(totalCount.Load()), err
}

func printReservation(output io.Writer, reservedCount, existingCount int) {
	if reservedCount > 0 {
		fmt.Fprintf(output, "Reserved %s. Each refuses requests until it is restored.\n", english.Plural(reservedCount, "shard name", ""))
	}
	if existingCount > 0 {
		fmt.Fprintf(output, "%s a shard already.\n", english.Plural(existingCount, "name has", "names have"))
	}
}

// cancel releases the reserved names of sections, and drops their unfinished shards.
func (j *restoreJob) cancel(ctx context.Context, sections []backupfile.Section) error {
	group, _, err := j.newGroup(ctx)
	if err == nil {
		_, err = j.setReserved(ctx, sections, false)
	}
	if err != nil {
		return err
	}
	for page := range slices.Chunk(sections, adminapi.MaxBatchShardCount) {
		var request []adminapi.CanceledShard
		for _, section := range page {
			origin := section.Header.Origin
			request = append(request, adminapi.CanceledShard{Name: j.findTargetName(section), OriginID: origin.ShardId, OriginIndex: origin.Index, IsReplacement: j.options.Replace})
		}
		group.Go(func() error {
			return retryTemporary(ctx, func() error { return j.client.Post(ctx, "/v1/restore/cancel", request, nil) })
		})
	}
	return group.Wait()
}

func (j *restoreJob) run(command *cobra.Command, sections []backupfile.Section) error {
	ctx, stop := startProgress(command, j.counter.describe("Restoring", len(sections)))
	defer stop()
	group, groupCtx, err := j.newGroup(ctx)
	if err != nil {
		return err
	}
	existingCount, err := j.setReserved(ctx, sections, true)
	if err != nil {
		return fmt.Errorf("reserve the names, some of which still read as empty: %w", err)
	}
	if !j.options.Replace {
		j.options.RequiresReservation = true
		printReservation(command.ErrOrStderr(), len(sections)-existingCount, existingCount)
	}
	batches := splitBatches(sections)
	failures := make([]batchFailure, len(batches))
	for index, batch := range batches {
		if groupCtx.Err() == nil {
			group.Go(func() (err error) {
				failures[index], err = j.restoreBatch(groupCtx, batch)
				return err
			})
		}
	}
	err = group.Wait()
	return cmp.Or(err, j.finishFailures(ctx, failures, err == nil), ctx.Err())
}

// batchFailure holds the sections of a batch that have no result yet, and the node's last reply to them.
type batchFailure struct {
	sections []backupfile.Section
	reply    error
}

// finishFailures records a result for each section of failures. The parallel uploads can themselves overload the cluster, so
// it first repeats the temporary failures one at a time, until one fails again.
func (j *restoreJob) finishFailures(ctx context.Context, failures []batchFailure, canRepeat bool) (err error) {
	for _, failure := range failures {
		if canRepeat && adminapi.HasStatus(failure.reply, http.StatusServiceUnavailable) {
			failure, err = j.restoreBatch(ctx, failure.sections)
			canRepeat = err == nil && failure.reply == nil
		}
		for _, section := range failure.sections {
			j.recordResult(section, adminapi.Restored{}, failure.reply)
		}
	}
	return err
}

// splitBatches returns the intact sections. The large ones come first, each alone, so that none starts last.
func splitBatches(sections []backupfile.Section) (batches [][]backupfile.Section) {
	computeSize := func(section backupfile.Section) uint64 { return max(section.Header.SizeBytes, uint64(section.Length)) }
	sections = slices.DeleteFunc(slices.Clone(sections), func(section backupfile.Section) bool { return section.Err != nil })
	slices.SortStableFunc(sections, func(a, b backupfile.Section) int { return cmp.Compare(computeSize(b), computeSize(a)) })
	var freeBytes uint64
	for _, section := range sections {
		sizeBytes := computeSize(section)
		if sizeBytes > maxBatchedBytes {
			batches = append(batches, []backupfile.Section{section})
			continue
		}
		if sizeBytes > freeBytes || len(batches[len(batches)-1]) == adminapi.MaxBatchShardCount {
			batches, freeBytes = append(batches, nil), adminapi.MaxBatchBytes-uint64(backupfile.TrailerBytes)
		}
		batches[len(batches)-1], freeBytes = append(batches[len(batches)-1], section), freeBytes-sizeBytes
	}
	return batches
}

// restoreBatch returns an error only if the node does not reply. It verifies each section first, so that a damaged shard
// stays reserved for another backup.
func (j *restoreJob) restoreBatch(ctx context.Context, pending []backupfile.Section) (batchFailure, error) {
	pending = slices.DeleteFunc(pending, func(section backupfile.Section) bool {
		err := section.Verify(j.file)
		if err != nil {
			j.recordResult(section, adminapi.Restored{}, err)
		}
		return err != nil
	})
	err := retryTemporary(ctx, func() error {
		results, err := j.upload(ctx, pending)
		if err != nil {
			return err
		}
		var failed []backupfile.Section
		for index, result := range results {
			switch failure := adminapi.Errorf(result.StatusCode, "%s", result.Error); result.StatusCode {
			case 0:
				j.recordResult(pending[index], result.Restored, nil)
			case http.StatusServiceUnavailable:
				failed, err = append(failed, pending[index]), failure
			default:
				j.recordResult(pending[index], result.Restored, failure)
			}
		}
		pending = failed
		return err
	})
	if _, isReply := errors.AsType[*adminapi.Error](err); err != nil && !isReply {
		return batchFailure{}, err
	}
	return batchFailure{pending, err}, nil
}

// upload returns one result for each of sections.
func (j *restoreJob) upload(ctx context.Context, sections []backupfile.Section) (results []adminapi.BatchResult, err error) {
	post := func(path string, body io.Reader, reply any) error {
		return j.client.Upload(ctx, http.MethodPost, path+"?"+j.options.EncodeQuery(), "application/octet-stream", j.counter.count(body), reply)
	}
	if len(sections) == 1 {
		results = make([]adminapi.BatchResult, 1)
		return results, post("/v1/restore", sections[0].Open(j.file), &results[0].Restored)
	}
	var body bytes.Buffer
	writer := backupfile.NewWriter(&body)
	for _, section := range sections {
		err = cmp.Or(err, writer.CopySection(j.file, section))
	}
	if err = cmp.Or(err, writer.WriteTrailer()); err == nil {
		err = post("/v1/restore/batch", &body, &results)
	}
	if err == nil && len(results) != len(sections) {
		err = fmt.Errorf("the node sent %d results, expected %d", len(results), len(sections))
	}
	return results, err
}

func (j *restoreJob) recordResult(section backupfile.Section, result adminapi.Restored, err error) {
	j.counter.shardCount.Add(1)
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if errors.Is(err, backupfile.ErrUnconfirmed) {
		err = fmt.Errorf("%w: if the shard existed, name it with --shard", err)
	}
	if result.ArchiveName != "" {
		j.summary.Replacement = result
	}
	switch {
	case err != nil:
		j.summary.Refusals = append(j.summary.Refusals, fmt.Sprintf("shard %q: %v", section.Header.Name, err))
	case result.WasComplete:
		j.summary.UnchangedCount++
	default:
		j.summary.RestoredCount++
	}
}
