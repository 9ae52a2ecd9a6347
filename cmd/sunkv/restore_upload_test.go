package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"

	"sunkv/internal/adminapi"
)

func TestRestoreRepeatsATemporaryFailureAfterTheParallelUploads(t *testing.T) {
	path := filepath.Join(t.TempDir(), "all.backup")
	if err := (fakeNode{hasCatalog: true, indexes: map[string]uint64{"a": 5}}).runCommand(t, "backup", path); err != nil {
		t.Fatal(err)
	}
	for refusalCount, isRestored := range map[int32]bool{maxAttemptCount: true, 2 * maxAttemptCount: false} {
		var uploadCount atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			var reply any = adminapi.Restored{}
			if request.URL.Path == "/v1/restore" && uploadCount.Add(1) <= refusalCount {
				writer.WriteHeader(http.StatusServiceUnavailable)
				reply = adminapi.Error{Message: "overloaded"}
			}
			if err := json.NewEncoder(writer).Encode(reply); err != nil {
				t.Error(err)
			}
		}))
		t.Cleanup(server.Close)
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		root.SetArgs([]string{"restore", path, "--admin", server.Listener.Addr().String()})
		if err := root.Execute(); (err == nil) != isRestored || uploadCount.Load() < refusalCount {
			t.Errorf("with %d refusals, restore returned %v after %d uploads", refusalCount, err, uploadCount.Load())
		}
	}
}
