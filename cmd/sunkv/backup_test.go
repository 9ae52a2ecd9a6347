package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/shard"
)

// fakeNode is the admin API of a node that can save the shards in indexes, at those indexes.
type fakeNode struct {
	hasCatalog, isExhaustive bool
	indexes                  map[string]uint64
}

// emptySource is a backupfile.Source without records.
type emptySource struct{ header *backupfile.Header }

func (s emptySource) Header() *backupfile.Header { return s.header }
func (emptySource) ReadRecords() ([]byte, error) { return nil, io.EOF }

func (n fakeNode) writeReply(writer http.ResponseWriter, request *http.Request) error {
	page, held := adminapi.ShardPage{}, adminapi.HeldShards{IsExhaustive: n.isExhaustive}
	for name := range n.indexes {
		page.Shards, held.Names = append(page.Shards, adminapi.ListedShard{Name: name}), append(held.Names, name)
	}
	switch path, name := request.URL.Path, request.URL.Query().Get("name"); {
	case path == "/v1/shards" && n.hasCatalog:
		return json.NewEncoder(writer).Encode(page)
	case path == "/v1/shards/held":
		return json.NewEncoder(writer).Encode(held)
	case n.indexes[name] > 0:
		stream, header := backupfile.NewWriter(writer), &backupfile.Header{Name: []byte(name), Origin: &shard.Origin{ShardId: 1, Index: n.indexes[name]}}
		return errors.Join(stream.WriteShard(emptySource{header}), stream.WriteTrailer())
	case path == "/v1/shards":
		writer.WriteHeader(http.StatusServiceUnavailable)
	default:
		writer.WriteHeader(http.StatusConflict)
	}
	return json.NewEncoder(writer).Encode(adminapi.Error{Message: "no quorum"})
}

func (n fakeNode) runCommand(t *testing.T, arguments ...string) error {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := n.writeReply(writer, request); err != nil {
			t.Error(err)
		}
	}))
	defer server.Close()
	root := newRootCommand()
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	root.SetArgs(append(arguments, "--admin", server.Listener.Addr().String()))
	return root.Execute()
}

func TestIncompleteBackupKeepsTheFile(t *testing.T) {
	for _, test := range []struct {
		node                          fakeNode
		salvageFlag, expectedError    string
		isRecordedInTheIncompleteFile bool
	}{
		{fakeNode{isExhaustive: true}, "--salvage=false", "lacks any shard", true},
		{fakeNode{indexes: map[string]uint64{"a": 5, "b": 5}}, "--salvage", "lacks any shard", true},
		{fakeNode{isExhaustive: true, indexes: map[string]uint64{"a": 5}}, "--salvage", `lacks 1 shard; the first is "b"`, true},
		{fakeNode{hasCatalog: true, indexes: map[string]uint64{"a": 6, "b": 4}}, "--salvage", `later state of 1 shard; the first is "b"`, false},
	} {
		path, intactNode := filepath.Join(t.TempDir(), "nightly.backup"), fakeNode{hasCatalog: true, indexes: map[string]uint64{"a": 5, "b": 5}}
		backupErr := errors.Join(intactNode.runCommand(t, "backup", path), intactNode.runCommand(t, "backup", path, "--overwrite", test.salvageFlag))
		expected, err := os.ReadFile(path)
		if err := errors.Join(backupErr, err); err != nil {
			t.Fatal(err)
		}
		if err := test.node.runCommand(t, "backup", path, "--overwrite", test.salvageFlag); err == nil || !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%+v: the backup returned %v", test, err)
		}
		if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("%+v: the file has %q, %v, expected its former content", test, actual, err)
		}
		if err := intactNode.runCommand(t, "restore", path+".incomplete", "--check"); errors.Is(err, os.ErrNotExist) || (err != nil) != test.isRecordedInTheIncompleteFile {
			t.Errorf("%+v: the check of the incomplete file returned %v", test, err)
		}
	}
}

func TestDroppedShardIsEarlierThanItsSuccessor(t *testing.T) {
	dropped, successor := &shard.Origin{ShardId: 1, Index: 900, TimestampMs: 1000}, &shard.Origin{ShardId: 2, Index: 5, TimestampMs: 2000}
	if !isEarlierState(dropped, successor) || isEarlierState(successor, dropped) {
		t.Error("expected the timestamps to order two shards of one name")
	}
}
