package blackbox

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"sunkv/internal/control/backupfile"
)

// residency is the id and the allowed regions of a shard.
type residency struct {
	ID             string   `json:"id"`
	AllowedRegions []string `json:"allowed_regions"`
}

// runUntilSuccess repeats each of commands until it succeeds.
func (w *shardWorkload) runUntilSuccess(n *node, commands ...[]string) error {
	for _, arguments := range commands {
		if err := waitUntil(func() error { _, err := w.runAdminCommand(n, arguments...); return err }); err != nil {
			return err
		}
	}
	return nil
}

func (w *shardWorkload) readResidency(n *node) (present residency, err error) {
	err = waitUntil(func() error { return w.queryAdmin(n, &present, "shard", "show", w.name) })
	return present, err
}

func (w *shardWorkload) readSavedResidency(path string) (residency, error) {
	file, err := os.Open(path)
	if err != nil {
		return residency{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return residency{}, err
	}
	sections, err := backupfile.Index(io.NewSectionReader(file, 0, info.Size()))
	for _, section := range sections {
		if header := section.Header; string(header.GetName()) == w.name {
			return residency{ID: fmt.Sprintf("%016x", header.Origin.ShardId), AllowedRegions: header.AllowedRegions}, err
		}
	}
	return residency{}, cmp.Or(err, fmt.Errorf("%s has no shard %q", path, w.name))
}

// computeRestoredRegions is the rule of docs/operations/shards.md. isRefused reports that fewer than three regions remain.
func computeRestoredRegions(dropped, saved residency) (regions []string, isRefused bool) {
	switch {
	case len(dropped.AllowedRegions) == 0:
		return saved.AllowedRegions, false
	case len(saved.AllowedRegions) == 0, saved.ID == dropped.ID:
		return dropped.AllowedRegions, false
	}
	regions = slices.DeleteFunc(slices.Clone(dropped.AllowedRegions), func(region string) bool { return !slices.Contains(saved.AllowedRegions, region) })
	return regions, len(regions) < 3
}

// dropAndRestore replaces the shard by that in the backup at path, and checks which allowed regions it has inherited.
func (w *shardWorkload) dropAndRestore(n *node, path string) error {
	dropped, err := w.readResidency(n)
	saved, savedErr := w.readSavedResidency(path)
	if err := errors.Join(err, savedErr); err != nil {
		return err
	}
	if err := w.runUntilSuccess(n, []string{"shard", "drop", w.name, "--yes"}); err != nil {
		return err
	}
	restore := []string{"restore", path, "--shard", w.name}
	expectedRegions, isRefused := computeRestoredRegions(dropped, saved)
	w.logf("restoring shard %s from %+v after the drop of %+v, with an expected refusal: %t", w.name, saved, dropped, isRefused)
	if isRefused {
		if err := waitUntil(func() error {
			_, err := w.runAdminCommand(n, restore...)
			if result := fmt.Sprint(err); !strings.Contains(result, "choose with --shard and --regions") {
				return fmt.Errorf("the restore of %+v after the drop of %+v = %s, expected a conflict of their regions", saved, dropped, result)
			}
			return nil
		}); err != nil {
			return err
		}
		expectedRegions, restore = saved.AllowedRegions, append(restore, "--regions", strings.Join(saved.AllowedRegions, ","))
	}
	if err := w.runUntilSuccess(n, restore); err != nil {
		return err
	}
	restored, err := w.readResidency(n)
	if err == nil && !slices.Equal(restored.AllowedRegions, expectedRegions) {
		err = fmt.Errorf("the restore of %+v after the drop of %+v has the allowed regions %q, expected %q", saved, dropped, restored.AllowedRegions, expectedRegions)
	}
	return err
}
