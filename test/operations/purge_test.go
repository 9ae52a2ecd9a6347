package operations

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

// writeRandomValues returns the values, which do not compress and so appear unchanged in every file that stores them.
func (f *fixture) writeRandomValues(shardName string) (values []string) {
	words := []any{"MSET"}
	for index := range 32 {
		values = append(values, rand.Text())
		words = append(words, fmt.Sprintf("{%s}%s", shardName, rand.Text()), values[index])
	}
	f.expectReply("OK", words...)
	return values
}

// searchFiles reports whether a file below directory contains one of values, or was deleted during the search.
func searchFiles(directory string, values []string) (isFound bool) {
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		isFound = isFound || slices.ContainsFunc(values, func(value string) bool { return bytes.Contains(content, []byte(value)) })
		return err
	})
	return isFound || err != nil
}

func TestRestrictAndDropRemoveValuesFromTheFilesOfIdleNodes(t *testing.T) {
	t.Parallel()
	directory, regions := t.TempDir(), []string{"a", "b", "c", "d", "e"}
	f := startFixture(t, devcluster.Options{Directory: directory, Regions: regions})
	values := make(map[string][]string)
	writeValues := func() {
		for _, name := range []string{"restricted", "dropped", "kept"} {
			if values[name] == nil {
				f.expectOutput("a, b, c", "shard", "create", name, "--regions", "a,b,c")
			}
			values[name] = append(values[name], f.writeRandomValues(name)...)
		}
	}
	hasValues := func(region, name string) bool {
		return searchFiles(filepath.Join(directory, region+"-1"), values[name])
	}
	writeValues()
	testwait.Until(t, "region b stores the values", func() bool { return hasValues("b", "restricted") && hasValues("b", "dropped") })
	f.killRegion("b")() // A restart moves the values from logs to tables.
	writeValues()

	f.expectOutput("c, d, e", "shard", "restrict", "restricted", "--regions", "c,d,e", "--wait")
	f.expectOutput("Dropped", "shard", "drop", "dropped", "--yes")
	testwait.Until(t, "the files have no value that their region must not store", func() bool {
		time.Sleep(500 * time.Millisecond)
		return !hasValues("a", "restricted") && !hasValues("b", "restricted") &&
			!slices.ContainsFunc(regions, func(region string) bool { return hasValues(region, "dropped") })
	})
	if !hasValues("b", "kept") {
		t.Error("the search does not find the values of the unchanged shard")
	}
}

func TestRemovedNodeLeavesNoValueInItsFiles(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	f := startFixture(t, devcluster.Options{Directory: directory, Regions: []string{"a", "b", "c", "d"}})
	f.expectOutput("", "shard", "create", "acme")
	f.expectOutput("", "shard", "pin", "acme", "--leader", "b", "--wait")
	values := f.writeRandomValues("acme")
	f.killRegion("b")() // A restart moves the values from logs to tables.
	if err := f.WaitUntilReady(t.Context()); err != nil {
		t.Fatal(err)
	}
	values = append(values, f.writeRandomValues("acme")...)
	dataDirectory := filepath.Join(directory, "b-1")
	testwait.Until(t, "region b stores the values", func() bool { return searchFiles(dataDirectory, values) })
	f.expectOutput("", "shard", "unpin", "acme")
	f.expectOutput("", "region", "remove", "b")
	testwait.Until(t, "the node has exited, and its files have no value", func() bool {
		time.Sleep(500 * time.Millisecond)
		return searchFiles(dataDirectory+".log", []string{"node was removed"}) && !searchFiles(dataDirectory, values)
	})
}
